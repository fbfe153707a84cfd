package dev.shunt.expression.logic;

import dev.shunt.expression.logic.Formula.Atom;
import dev.shunt.expression.logic.Formula.Junction;
import dev.shunt.expression.logic.Formula.Variable;
import dev.shunt.value.Date;
import dev.shunt.value.Values;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Looks for an assignment that satisfies a formula. A variable's bounds cut its range into points and the gaps between
 * them, and no atom tells apart two values of one gap, so trying each point and each gap once is exhaustive.
 */
final class Search {
    private static final int DEEPEST = 500;

    private final Effort effort;
    private final Set<Formula> refuted = new HashSet<>();

    /** At a bound, or just to one side of it. */
    private record Place(Object bound, int side) {
        int compareWith(Object other) {
            int sign = Values.compare(bound, other);
            return sign != 0 ? sign : side;
        }
    }

    Search(Effort effort) {
        this.effort = effort;
    }

    boolean satisfiable(Formula formula) {
        return satisfiable(formula, 0);
    }

    private boolean satisfiable(Formula formula, int depth) {
        if (formula.equals(Formula.FALSE) || refuted.contains(formula)) {
            return false;
        }
        if (formula.equals(Formula.TRUE)) {
            return true;
        }
        if (depth > DEEPEST) {
            throw new Effort.Exhausted();
        }
        List<Atom> atoms = Formula.atoms(formula);
        Variable variable = atoms.getFirst().variable();
        for (Place place : places(atoms, variable)) {
            if (satisfiable(assign(formula, variable, place), depth + 1)) {
                return true;
            }
        }
        refuted.add(formula);
        return false;
    }

    private static List<Place> places(List<Atom> atoms, Variable variable) {
        var bounds = new TreeSet<Object>(Values::compare);
        for (Atom atom : atoms) {
            if (atom.variable().equals(variable)) {
                bounds.add(atom.bound());
            }
        }
        var places = new ArrayList<>(List.of(new Place(bounds.first(), -1)));
        for (Object bound : bounds) {
            places.add(new Place(bound, 0));
            if (!adjacent(bound, bounds.higher(bound))) {
                places.add(new Place(bound, 1));
            }
        }
        return places;
    }

    private static boolean adjacent(Object bound, Object next) {
        return (next instanceof Long integer && integer - 1 == (Long) bound)
                || (next instanceof Date date && date.days() - 1 == ((Date) bound).days());
    }

    private Formula assign(Formula formula, Variable variable, Place place) {
        effort.spend(1);
        return switch (formula) {
            case Atom atom
            when atom.variable().equals(variable) ->
                Formula.of(atom.outcomes().accept(place.compareWith(atom.bound())));
            case Atom other -> other;
            case Junction(boolean all, List<Formula> parts) -> {
                var assigned = new ArrayList<Formula>(parts.size());
                for (Formula part : parts) {
                    assigned.add(assign(part, variable, place));
                }
                yield Formula.join(all, assigned);
            }
        };
    }
}
