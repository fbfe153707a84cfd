package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.List;

/**
 * What totals over other groups are fed. It is what a roll-up of those groups would be fed, so that a HAVING which
 * comes between the two changes only a filter, and is patched.
 */
final class Summands {
    private Summands() {}

    /** A sum or count adds up as its stored total does, which is the same whatever type and limit it is shown with. */
    static Term of(Term argument) {
        return argument instanceof Term.Leaf leaf
                        && leaf.attribute() instanceof Measure measure
                        && (measure.kind() == Measure.Kind.SUM || measure.kind() == Measure.Kind.COUNT)
                ? leaf.instance().leaf(measure.total())
                : argument;
    }

    /**
     * What each input row adds to the accumulator that says whether its group exists. Any positive number is right. It
     * follows from the group's identity alone, so the state is the same by any route.
     */
    static Term weightOf(Atom.Group group) {
        Rows input = group.input();
        if (!(input.soleAtom().orElse(null) instanceof Atom.Group finer)
                || finer.global()
                || usesMeasure(group.keys())
                || !usesMeasure(input.conditions())) {
            return Terms.ONE;
        }
        return input.instances()
                .getFirst()
                .leaf(new Measure(Measure.Kind.TOTAL, weightOf(finer), List.of(), List.of()));
    }

    private static boolean usesMeasure(List<Term> terms) {
        return Terms.leaves(terms).stream().anyMatch(leaf -> leaf.attribute() instanceof Measure);
    }
}
