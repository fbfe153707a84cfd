package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.Relation;
import dev.shunt.sql.syntax.Query;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
    private boolean inLateral;

    /** The queries in FROM or WITH whose rows are joined later, and that have a correlated subquery which can fail on bad input. */
    private final Set<Query> joinedSources;

    /** All queries that have such a subquery, by their rows. */
    private final Map<Relation, Query> failingSources = new IdentityHashMap<>();

    private boolean inJoinedSource;
    private boolean sourceFails;

    /** One that carries nothing. */
    public Carrying() {
        this(Set.of(), Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private Carrying(Set<Kind> carried, Set<Query> joinedSources) {
        this.carried = carried;
        this.joinedSources = joinedSources;
    }

    /** For another binding of the same text. */
    public Carrying next(Set<Kind> kinds) {
        return new Carrying(kinds, joinedSources);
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
    public <T> T withinFrom(Query query, boolean lateral, Supplier<T> binding, Function<T, Relation> rowsOf) {
        boolean wasJoined = inJoinedSource;
        boolean wasInLateral = inLateral;
        boolean failed = sourceFails;
        inJoinedSource = joinedSources.contains(query);
        inLateral |= lateral;
        sourceFails = false;
        T bound = binding.get();
        if (sourceFails) {
            failingSources.put(rowsOf.apply(bound), query);
        }
        inJoinedSource = wasJoined;
        inLateral = wasInLateral;
        sourceFails = failed;
        return bound;
    }

    /** For a correlated subquery that can fail on bad input: whether a join further out may drop the rows that ask for it. */
    boolean awaitsJoin() {
        sourceFails |= !inValue && !inLateral;
        return inJoinedSource && !inValue && !inLateral;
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

    /** A join may drop rows for which the subqueries in these have been computed. */
    public void noteJoinOf(Relation rows, boolean inView) {
        if (!failingSources.isEmpty()) {
            noteSourcesIn(rows);
        }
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

    /** Beneath any other operator, all rows are used. */
    private void noteSourcesIn(Relation rows) {
        if (failingSources.containsKey(rows)) {
            joinedSources.add(failingSources.get(rows));
            want(Kind.VALUES);
        }
        if (rows instanceof Relation.Project || rows instanceof Relation.Filter) {
            noteSourcesIn(rows.inputs().getFirst());
        }
    }
}
