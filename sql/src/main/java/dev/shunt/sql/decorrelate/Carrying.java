package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.Relation;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Supplier;

/** Which subqueries {@linkplain CarriedFailures carry their failures} in one binding of a view or statement, and what it learns of that. */
public final class Carrying {
    public enum Kind {
        /** The subqueries in expressions whose guard would fall short, and all that lie within another. */
        VALUES,
        /** All the others in expressions too. */
        ALL_VALUES,
        LATERALS
    }

    /** Ends the binding, as to carry some failure could make a product of a join, or fail for more rows than a guard does. */
    public static final class Declined extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Declined() {
            super(null, null, false, false);
        }
    }

    private final Set<Kind> carried;
    private final Set<Kind> wanted = EnumSet.noneOf(Kind.class);
    private boolean hasFailingLateral;
    private boolean hasCheckedKey;
    private boolean inValue;
    private boolean inFrom;
    private boolean inLateral;

    public Carrying(Set<Kind> carried) {
        this.carried = carried;
    }

    public boolean covers(Kind kind) {
        return carried.contains(kind);
    }

    /** Binds a subquery in an expression. */
    public <T> T withinValue(Supplier<T> binding) {
        boolean before = inValue;
        inValue = true;
        T bound = binding.get();
        inValue = before;
        return bound;
    }

    /** Binds a query in FROM or WITH. */
    public <T> T withinFrom(boolean lateral, Supplier<T> binding) {
        boolean wasInFrom = inFrom;
        boolean wasInLateral = inLateral;
        inFrom = true;
        inLateral |= lateral;
        T bound = binding.get();
        inFrom = wasInFrom;
        inLateral = wasInLateral;
        return bound;
    }

    /** Whether what is being bound has a reader that may drop its rows or ignore a column, of which its guards know nothing. */
    boolean awaitsReader() {
        return inFrom && !inValue && !inLateral;
    }

    /** A guard within a subquery is made before anything is known of the rows that ask for that, so it would be in the way. */
    boolean coversValue(boolean guardFallsShort) {
        return covers(Kind.ALL_VALUES) || (covers(Kind.VALUES) && (guardFallsShort || inValue));
    }

    /** Whether what is being bound lies within a subquery whose guard may narrow the guards in it too. */
    boolean isNarrowedFromOutside() {
        return inValue && !covers(Kind.ALL_VALUES);
    }

    /** There only the guards keep a subquery from being computed for all rows of the LATERAL one's tables. */
    boolean isInLateral() {
        return inLateral;
    }

    /** A subquery can fail on bad input, and its guard lets through rows that nothing uses. */
    void want(Kind kind) {
        wanted.add(kind);
    }

    public boolean wants(Kind kind) {
        return wanted.contains(kind);
    }

    void noteFailingLateral() {
        hasFailingLateral = true;
    }

    /** Such a subquery is {@linkplain PostponedLateral joined last}. */
    void noteCheckedKey() {
        hasCheckedKey = true;
    }

    /** A later join or query may drop rows for which the LATERAL subqueries in these have been computed. */
    public void noteReaderOf(Relation rows, boolean inView) {
        if (!hasFailingLateral || !LateralInputs.isIn(rows)) {
            return;
        }
        if (!inView && covers(Kind.LATERALS)) {
            // A query tests the error where the subquery stands.
            throw new Declined();
        }
        if (inView && !hasCheckedKey) {
            want(Kind.LATERALS);
        }
    }

    boolean hasFailingLateral() {
        return hasFailingLateral;
    }
}
