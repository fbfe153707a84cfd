package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Periods;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Type;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;

/** The order of a group's keys, and how many of them choose the shard. */
public record GroupKey(List<Term> terms, int partitionWidth) {
    /** Integers, which are mostly ids, then other values, then periods. */
    static final Comparator<Term> USUAL_ORDER = Comparator.comparingInt(
            term -> Periods.isPeriod(term) ? 2 : term.type().kind().integral() ? 0 : 1);

    private static final int GREATEST_PRECISION = 1000;

    /**
     * Spreads the groups by what they are about and orders them by period. One thing has few periods, so shards stay
     * even, and a join to that thing, or a roll-up to longer periods, finds its rows on one shard.
     */
    static GroupKey choose(List<Term> keys) {
        int things = (int) keys.stream().filter(key -> !Periods.isPeriod(key)).count();
        return new GroupKey(keys.stream().sorted(USUAL_ORDER).toList(), things == 0 ? keys.size() : things);
    }

    /** Whether {@link #choose} gives this order however the keys are listed. */
    public boolean hasOnlyOneOrder() {
        return choose(terms.reversed()).terms.equals(terms);
    }

    /** The type of the key's column. Its scale shows that rounding to it loses nothing. */
    public static Type storedType(Term key) {
        OptionalInt scale = TermLogic.scale(key);
        return key.type().kind() == Type.Kind.NUMERIC
                        && scale.isPresent()
                        && key.type().precision() == Type.UNCONSTRAINED
                ? new Type(Type.Kind.NUMERIC, GREATEST_PRECISION, scale.getAsInt())
                : key.type();
    }

    /** The key's value, from a column that holds it without trailing zeros. */
    public static Term restore(Term key, Term stored) {
        OptionalInt scale = TermLogic.scale(key);
        return key.type().kind() == Type.Kind.NUMERIC && scale.isPresent()
                ? Terms.call(Function.ROUND, Type.NUMERIC, stored, Terms.literal((long) scale.getAsInt(), Type.INT))
                : stored;
    }
}
