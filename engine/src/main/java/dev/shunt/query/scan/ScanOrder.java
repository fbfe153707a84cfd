package dev.shunt.query.scan;

import dev.shunt.algebra.SortKey;
import dev.shunt.batch.PositionRange;
import dev.shunt.database.ShardWork;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What follows from the order in which a shard keeps a table or groups: that of the key, with NULL last. */
public final class ScanOrder {
    /** The kinds whose keys are known to compare as their values do. */
    private static final Set<Type.Kind> ORDERED = Set.of(
            Type.Kind.BOOLEAN,
            Type.Kind.SMALLINT,
            Type.Kind.INT,
            Type.Kind.BIGINT,
            Type.Kind.NUMERIC,
            Type.Kind.TEXT,
            Type.Kind.VARCHAR,
            Type.Kind.DATE,
            Type.Kind.TIMESTAMP);

    private final Flow flow;
    private final Store store;

    private ScanOrder(Flow flow, Store store) {
        this.flow = flow;
        this.store = store;
    }

    /** Empty unless the flow reads a table or groups. */
    public static Optional<ScanOrder> of(Flow flow, java.util.function.Function<StoreId, Store> stores) {
        return Optional.of(flow.source())
                .map(source -> source instanceof Source.Stored(StoreId id) ? stores.apply(id) : null)
                .filter(store -> store instanceof Store.Table || store instanceof Store.Groups)
                .map(store -> new ScanOrder(flow, store));
    }

    public Store store() {
        return store;
    }

    /**
     * The way to scan so that the rows under one prefix come in this order, if there is one.
     *
     * @param order over the flow's columns
     */
    Optional<ShardWork.Order> serving(List<SortKey> order, int prefixLength) {
        var descending = new HashSet<Boolean>();
        int next = prefixLength;
        for (SortKey key : order) {
            if (next == store.keyColumns().size()) {
                break;
            }
            Optional<KeyPrefixes.KeyPart> part = orderedPart(Expressions.substitute(key.value(), flow.columns()));
            if (part.isEmpty() || part.get().position() > next) {
                return Optional.empty();
            }
            if (part.get().position() == next) {
                // No key of a table is NULL.
                if (store instanceof Store.Groups && key.nullsFirst() != key.descending()) {
                    return Optional.empty();
                }
                descending.add(key.descending());
                next++;
            }
        }
        return descending.size() > 1
                ? Optional.empty()
                : Optional.of(descending.contains(true) ? ShardWork.Order.DESCENDING : ShardWork.Order.ASCENDING);
    }

    /** No row outside it passes the flow's filter, by what that says of the first key column after the prefix. */
    public PositionRange range(List<Object> keyPrefix) {
        PositionRange range = PositionRange.within(KeyCodec.encode(keyPrefix));
        for (Expression conjunct : Expressions.conjuncts(flow.filter())) {
            if (conjunct instanceof Expression.Call call && call.function().comparison()) {
                range = narrowed(range, keyPrefix, call);
            }
        }
        return range;
    }

    private PositionRange narrowed(PositionRange range, List<Object> keyPrefix, Expression.Call comparison) {
        boolean mirrored = comparison.argument(0) instanceof Expression.Constant;
        Optional<Object> bound = comparison.argument(mirrored ? 0 : 1) instanceof Expression.Constant constant
                ? orderedPart(comparison.argument(mirrored ? 1 : 0))
                        .filter(part -> part.position() == keyPrefix.size())
                        .flatMap(part -> KeyPrefixes.asStored(constant.value(), part.type()))
                : Optional.empty();
        Function operator = comparison.function();
        if (bound.isEmpty() || operator == Function.EQUAL || operator == Function.NOT_EQUAL) {
            return range;
        }
        var values = new ArrayList<>(keyPrefix);
        values.add(bound.get());
        byte[] at = KeyCodec.encode(values);
        boolean upper = (operator == Function.LESS || operator == Function.LESS_OR_EQUAL) != mirrored;
        boolean strict = operator == Function.LESS || operator == Function.GREATER;
        // No value's first byte is the greatest, so what lies beyond it still has the prefix.
        byte[] edge = upper == strict ? at : beyond(at);
        if (upper) {
            return range.end().length > 0 && Arrays.compareUnsigned(edge, range.end()) >= 0
                    ? range
                    : range.before(edge);
        }
        return Arrays.compareUnsigned(edge, range.start()) > 0 ? range.from(edge) : range;
    }

    /** The least key beyond all those that start with this one. */
    private static byte[] beyond(byte[] key) {
        int last = key.length - 1;
        while (key[last] == -1) {
            last--;
        }
        byte[] next = Arrays.copyOf(key, last + 1);
        next[last]++;
        return next;
    }

    private Optional<KeyPrefixes.KeyPart> orderedPart(Expression expression) {
        return KeyPrefixes.keyPartOf(expression, store)
                .filter(part -> ORDERED.contains(part.type().kind()));
    }
}
