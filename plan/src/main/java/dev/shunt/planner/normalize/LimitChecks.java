package dev.shunt.planner.normalize;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.TotalLimits;
import dev.shunt.planner.normalize.NormalView.Hazard;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the counts and sums that a view uses and that could pass their {@link TotalLimits}. It looks at the finished normal
 * form, so that groups which were merged into coarser ones are not stored only to be checked.
 */
final class LimitChecks {
    private final Set<Identity> seen = new HashSet<>();
    private final List<Hazard> hazards = new ArrayList<>();

    private LimitChecks() {}

    /** What the inputs use is left out, as a view fails with those that it reads. */
    static List<Hazard> of(NormalRelation view, List<NormalRelation> inputs, List<Hazard> others) {
        var checks = new LimitChecks();
        for (NormalRelation input : inputs) {
            input.rows()
                    .instances()
                    .forEach(instance -> checks.seen.add(instance.atom().id()));
            Terms.leaves(Lists.concatenate(input.columns(), input.rows().conjuncts()))
                    .forEach(leaf -> checks.seen.add(idOf(leaf)));
        }
        checks.visit(view.rows(), view.columns());
        others.forEach(hazard -> checks.visit(hazard.rows(), List.of(hazard.failure())));
        return checks.hazards;
    }

    private static Identity idOf(Term.Leaf leaf) {
        return leaf.instance().atom().id().and(leaf.attribute().id());
    }

    private void visit(Rows rows, List<Term> terms) {
        rows.instances().forEach(instance -> visit(instance.atom()));
        visit(rows.conjuncts());
        visit(terms);
    }

    private void visit(Atom atom) {
        if (!seen.add(atom.id())) {
            return;
        }
        switch (atom) {
            case Atom.Table _, Atom.Self _ -> {}
            case Atom.Group group -> visit(group.input(), group.keys());
            case Atom.Union union -> union.branches().forEach(branch -> visit(branch.rows(), List.of(branch.copies())));
            case Atom.Ranked ranked -> {
                visit(ranked.input(), ranked.partition());
                visit(ranked.order().stream().map(Atom.Ranked.Order::value).toList());
                ranked.window()
                        .ifPresent(window -> visit(window.calls().stream()
                                .map(Atom.Ranked.Call::argument)
                                .toList()));
            }
            case Atom.Attachment attachment -> visit(attachment.right(), attachment.condition());
            case Atom.Full full -> {
                visit(full.left(), full.condition());
                visit(full.right(), List.of());
            }
            case Atom.Sealed sealed -> visit(sealed.input(), sealed.storedBy());
        }
    }

    private void visit(List<Term> terms) {
        for (Term.Leaf leaf : Terms.leaves(terms)) {
            if (seen.add(idOf(leaf))) {
                visit(leaf.instance().atom());
                switch (leaf.attribute()) {
                    case Attribute.Slot _, Attribute.Rank _, Attribute.WindowResult _ -> {}
                    case Attribute.Passed passed -> visit(List.of(passed.term()));
                    case Attribute.Choice choice -> visit(choice.terms());
                    case Measure measure -> visit((Atom.Group) leaf.instance().atom(), measure);
                }
            }
        }
    }

    private void visit(Atom.Group group, Measure measure) {
        measure.levels().forEach(this::visit);
        visit(List.of(measure.argument()));
        if (TotalLimits.isWithinReach(group, measure)) {
            hazards.add(beyondItsLimit(group, measure));
        }
    }

    private static Hazard beyondItsLimit(Atom.Group group, Measure measure) {
        int digits = TotalLimits.digits(measure).orElseThrow();
        long least = TotalLimits.greatest(digits) + 1;
        Term total = TotalLimits.clamped(Instance.of(group).leaf(measure.total()), least);
        Term reached = Terms.test(
                Function.EQUAL, Terms.call(Function.ABS, Type.BIGINT, total), Terms.literal(least, Type.BIGINT));
        String message = (measure.kind() == Measure.Kind.COUNT ? "a count" : "a sum of integers")
                + " has reached 10^%d, the limit in a view";
        Term failure = Terms.literal(SqlState.NUMERIC_OUT_OF_RANGE.name() + ":" + message.formatted(digits), Type.TEXT);
        return new Hazard(Rows.of(group), Terms.when(reached, failure));
    }
}
