package dev.shunt.query.scan;

import dev.shunt.algebra.IndexOrder;
import dev.shunt.algebra.SortKey;
import dev.shunt.batch.PositionRange;
import dev.shunt.database.ShardWork;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** What follows from the order in which a shard keeps a table, groups or the store of a CREATE INDEX. */
public final class ScanOrder {
    /** A way to scan, in which the rows come sorted by the first {@code keys} of some order's keys. */
    public record Served(ShardWork.Order direction, int keys) {}

    private final Flow flow;
    private final Store store;

    private ScanOrder(Flow flow, Store store) {
        this.flow = flow;
        this.store = store;
    }

    /** Empty unless the flow goes through such a store, with or without lookups. */
    public static Optional<ScanOrder> of(Flow flow, Function<StoreId, Store> stores) {
        Optional<StoreId> scanned = switch (flow.source()) {
            case Source.Stored(StoreId id) -> Optional.of(id);
            case Source.LookedUp lookedUp ->
                Optional.of(lookedUp.rows().store())
                        .filter(_ -> Referrals.of(flow, stores).isEmpty());
            case Source.Unit _, Source.FedValues _, Source.Joined _ -> Optional.empty();
        };
        return scanned.map(stores)
                .filter(store -> store instanceof Store.Table
                        || store instanceof Store.Groups
                        || store.indexOrder().isPresent())
                .map(store -> new ScanOrder(flow, store));
    }

    /**
     * The part of one partition of a window or a ranking outside which no row passes the flow's filter. Empty if that is all of it, or if
     * the store can only be read from a partition's start.
     */
    public static Optional<PositionRange> partOfPartition(
            Flow flow, List<Object> keyPrefix, Function<StoreId, Store> stores) {
        return flow.source() instanceof Source.Stored(StoreId id)
                        && stores.apply(id) instanceof Store.Ranking ranking
                        && keyPrefix.size() == ranking.keyWidth()
                        && ranking.limit().isEmpty()
                        && ranking.calls().stream()
                                .noneMatch(call -> call.kind().isForFirstRow())
                ? Optional.of(KeyRanges.byKeyAndOrder(ranking).of(flow.filter(), keyPrefix))
                        .filter(range -> range.end().length > 0 || range.start().length > range.prefix().length)
                : Optional.empty();
    }

    public Store store() {
        return store;
    }

    /**
     * The way to scan so that the rows under one prefix come in this order, or in a beginning of it.
     *
     * @param order over the flow's columns
     */
    Optional<Served> serving(List<SortKey> order, int prefixLength) {
        var directions = EnumSet.of(ShardWork.Order.ASCENDING, ShardWork.Order.DESCENDING);
        int next = prefixLength;
        int keys = 0;
        for (; keys < order.size(); keys++) {
            if (next == store.keyColumns().size() && store.indexOrder().isEmpty()) {
                continue;
            }
            SortKey key = order.get(keys);
            int position = KeyPrefixes.sortedAs(overStore(Expressions.substitute(key.value(), flow.columns())), store)
                    .map(KeyPrefixes.KeyPart::position)
                    .orElse(Integer.MAX_VALUE);
            if (position < next) {
                continue;
            }
            Optional<ShardWork.Order> needed =
                    position == next ? directionFor(key, position).filter(directions::contains) : Optional.empty();
            if (needed.isEmpty()) {
                break;
            }
            directions.retainAll(Set.of(needed.get()));
            next++;
        }
        return keys == order.size() || next > prefixLength
                ? Optional.of(new Served(directions.iterator().next(), keys))
                : Optional.empty();
    }

    private Optional<ShardWork.Order> directionFor(SortKey key, int position) {
        IndexOrder.Direction stored = KeyRanges.directionOf(store, position);
        boolean backwards = key.descending() != stored.descending();
        // No key of a table is NULL.
        return store instanceof Store.Table || backwards == (key.nullsFirst() != stored.nullsFirst())
                ? Optional.of(backwards ? ShardWork.Order.DESCENDING : ShardWork.Order.ASCENDING)
                : Optional.empty();
    }

    /** No row outside it passes the flow's filter. */
    public PositionRange range(List<Object> keyPrefix) {
        return KeyRanges.byKey(store).of(overStore(flow.filter()), keyPrefix);
    }

    /** If so, a scan for the first few rows is likely to be short. */
    public boolean filtersByKeyAlone() {
        return usesKeyAlone(overStore(flow.filter()));
    }

    private boolean usesKeyAlone(Expression value) {
        return switch (value) {
            case Expression.Column column -> store.keyColumns().contains(column.index());
            case Expression.Call call -> call.arguments().stream().allMatch(this::usesKeyAlone);
            case Expression _ -> true;
        };
    }

    /** What is looked up becomes a column that the store does not have. */
    private Expression overStore(Expression overSource) {
        if (!(flow.source() instanceof Source.LookedUp lookedUp)) {
            return overSource;
        }
        List<Expression> own = lookedUp.rows().columns();
        return Expressions.replaceLeaves(overSource, leaf -> switch (leaf) {
            case Expression.Column column when column.index() < own.size() -> own.get(column.index());
            case Expression.Column column -> new Expression.Column(Integer.MAX_VALUE, column.type());
            case Expression _ -> leaf;
        });
    }
}
