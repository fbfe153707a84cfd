package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import java.util.ArrayList;
import java.util.List;

/** A two-valued condition on variables that range over ordered values. Negation lives in the atoms. */
sealed interface Formula {
    Formula TRUE = new Junction(true, List.of());
    Formula FALSE = new Junction(false, List.of());

    Formula negate();

    /** Something unknown about a row. */
    sealed interface Variable {
        /** The term's value, where it is not NULL. For a boolean, positive stands for TRUE. */
        record ValueOf(Expression term) implements Variable {}

        /** The sign of comparing two terms, where neither is NULL. */
        record OrderOf(Expression left, Expression right) implements Variable {}

        /** Positive if the term is NULL for a reason of its own. */
        record NullIn(Expression term) implements Variable {}
    }

    /** The accepted outcomes of a comparison. */
    record Outcomes(boolean less, boolean equal, boolean greater) {
        static final Outcomes EQUAL = new Outcomes(/* less= */ false, /* equal= */ true, /* greater= */ false);
        static final Outcomes LESS = new Outcomes(/* less= */ true, /* equal= */ false, /* greater= */ false);
        static final Outcomes GREATER = LESS.mirror();

        boolean accept(int sign) {
            return sign < 0 ? less : sign == 0 ? equal : greater;
        }

        Outcomes complement() {
            return new Outcomes(!less, !equal, !greater);
        }

        Outcomes mirror() {
            return new Outcomes(/* less= */ greater, equal, /* greater= */ less);
        }
    }

    record Atom(Variable variable, Outcomes outcomes, Object bound) implements Formula {
        @Override
        public Formula negate() {
            return new Atom(variable, outcomes.complement(), bound);
        }
    }

    /** All of its parts, or else any of them. */
    record Junction(boolean all, List<Formula> parts) implements Formula {
        @Override
        public Formula negate() {
            return new Junction(!all, parts.stream().map(Formula::negate).toList());
        }
    }

    static Formula of(boolean truth) {
        return truth ? TRUE : FALSE;
    }

    static Formula positive(Variable variable) {
        return new Atom(variable, Outcomes.GREATER, 0L);
    }

    static Formula all(Formula... parts) {
        return join(true, List.of(parts));
    }

    static Formula any(Formula... parts) {
        return join(false, List.of(parts));
    }

    /** Gives TRUE or FALSE as soon as the parts decide it. */
    static Formula join(boolean all, List<Formula> parts) {
        var flat = new ArrayList<Formula>();
        for (Formula part : parts) {
            if (part instanceof Junction junction && junction.all() == all) {
                flat.addAll(junction.parts());
            } else if (part.equals(of(!all))) {
                return part;
            } else {
                flat.add(part);
            }
        }
        return flat.size() == 1 ? flat.getFirst() : new Junction(all, flat);
    }

    static List<Atom> atoms(Formula formula) {
        var atoms = new ArrayList<Atom>();
        collect(formula, atoms);
        return atoms;
    }

    private static void collect(Formula formula, List<Atom> atoms) {
        switch (formula) {
            case Atom atom -> atoms.add(atom);
            case Junction junction -> junction.parts().forEach(part -> collect(part, atoms));
        }
    }
}
