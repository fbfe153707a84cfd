package dev.shunt.dataflow;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Rows that each shard can list, and find the changes of, from its own state alone. */
public sealed interface Source {
    /** The stores that it reads. */
    default Stream<StoreId> stores() {
        return switch (this) {
            case Unit _ -> Stream.empty();
            case Stored stored -> Stream.of(stored.store);
            case FedValues values -> Stream.of(values.store);
            case Joined joined ->
                Stream.of(joined.left.store, joined.right.store).distinct();
            case LookedUp lookedUp ->
                Stream.concat(
                                lookedUp.sides().stream().map(Side::store),
                                lookedUp.lookups.stream().flatMap(lookup -> lookup.referrers.stream()))
                        .distinct();
        };
    }

    /** One row of no columns, which lives on shard 0 and never changes. */
    record Unit() implements Source {}

    record Stored(StoreId store) implements Source {}

    /**
     * All that a MINIMUM, MAXIMUM or PERCENTILE of live groups has been fed: the group's key, then the value. Coarser groups are
     * filled from it. It is only for inputs, and cannot be read.
     */
    record FedValues(StoreId store, int accumulator) implements Source {}

    /**
     * Pairs the rows whose first {@code keyWidth} key columns are equal, NULL matching NULL, and for which the
     * condition holds. Both stores have the same partition width, of at most {@code keyWidth}, so matching rows share a
     * shard. The condition and the result see the left side's columns, then the right side's.
     */
    record Joined(JoinKind kind, int keyWidth, Side left, Side right, Expression condition) implements Source {}

    /**
     * Each of some rows, with its weight, followed by the columns of the one row that each lookup finds for it, or by NULLs.
     * The result is keyed and spread as the store of {@code rows} is. An inner, semi or anti join is a filter on a column
     * that the lookup's side gives as TRUE.
     *
     * <p>An epoch's changes are found by deriving each row that it touches once: the old row from all stores as they
     * were, and the new row from all stores as they are.
     *
     * @param filter sees the whole result, and drops rows from it. Testing each conjunct as soon as its columns are there
     *     spares the later lookups
     */
    record LookedUp(Side rows, List<Lookup> lookups, Expression filter) implements Source {
        /** In the order of their columns in the result. */
        public List<Side> sides() {
            return Stream.concat(Stream.of(rows), lookups.stream().map(Lookup::side))
                    .toList();
        }

        /** With other sides that give the same columns. */
        public LookedUp withSides(UnaryOperator<Side> change) {
            return new LookedUp(
                    change.apply(rows),
                    lookups.stream()
                            .map(old -> new Lookup(change.apply(old.side), old.key, old.referrers))
                            .toList(),
                    filter);
        }
    }

    /**
     * Finds the row of a store whose whole key equals {@code key}, as SQL compares values, and that passes the side's filter.
     * A key that holds a NULL finds nothing. In the middle of a patch an index can have several such rows, or some of negative
     * weight. Then the first of positive weight in the store's order is found, and counts once.
     *
     * <p><b>Without referrers</b> the store lies beside the rows: both have the same partition width, and so many leading
     * values of the key equal the row's own, unless one is NULL. So a change of the store touches only rows under that prefix.
     *
     * <p><b>With referrers</b> the store is a <em>copy</em>: an index of (home, key... | columns...), spread by the
     * {@linkplain dev.shunt.expression.Home home} alone. The home is that of the row's shard, so it is not in {@code key},
     * which may be empty. The referrers are an index of (home, key... | prefix...), spread alike. The prefix is the columns by which
     * the store of the rows is spread, and every row that has this key is under one of the prefixes listed for it. Other rows may
     * be too, or none, and a prefix may have any weight. See also {@link Store.Index#mostListed}.
     *
     * @param key sees the columns of the rows and of the lookups before this one
     */
    record Lookup(Side side, List<Expression> key, Optional<StoreId> referrers) {}

    /** A table, groups or an index, filtered and projected before the join. The rows that look up others may be a stack's too. */
    record Side(StoreId store, Expression filter, List<Expression> columns) {}
}
