package dev.shunt.query.scan;

import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Normalizer;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds where a flow's rows are, also when the filter names a key that the flow's own store is not spread by.
 *
 * <p>A binary join is spread by its join key, so a lookup of an order in {@code orders JOIN customers} would ask every shard.
 * But an index holds exactly what its inputs give at the same point. So the lookup is passed upstream until it meets a
 * store with that key, and the rows found there name the join key. That costs one shard for each join, and no state.
 */
final class KeyTracer {
    /** Beyond this, asking all shards once is cheaper. */
    private static final int MAX_KEYS = 64;

    /** Each costs two requests, one after the other. Beyond this, every shard looks into its own referrers. */
    private static final int MAX_REFERRERS = 6;

    /** Bounds the search, which branches at each join. */
    private static final int MAX_STEPS = 64;

    private static final Set<Function> ON_THE_WAY_TO_A_KEY =
            Set.of(Function.AND, Function.EQUAL, Function.IN, Function.CAST);

    private final Snapshot snapshot;
    private int steps;

    private KeyTracer(Snapshot snapshot) {
        this.snapshot = snapshot;
    }

    /** Every row that passes the flow's filter is under exactly one of these. */
    static List<List<Object>> prefixes(Flow flow, Snapshot snapshot) {
        return new KeyTracer(snapshot).narrowPrefixes(flow).orElseGet(() -> KeyPrefixes.of(flow, snapshot::store));
    }

    /** Empty unless each prefix leads to one shard. */
    private Optional<List<List<Object>>> narrowPrefixes(Flow flow) {
        List<List<Object>> direct = KeyPrefixes.of(flow, snapshot::store);
        return switch (flow.source()) {
            case Source.Unit _ -> Optional.of(direct);
            case Source.FedValues _ -> Optional.empty();
            case Source.Stored(StoreId id) when snapshot.store(id).indexOrder().isPresent() -> Optional.of(direct);
            case Source.Stored(StoreId id)
            when snapshot.store(id) instanceof Store.Ranking ranking ->
                covering(direct, id)
                        .or(() -> covering(
                                KeyPrefixes.of(
                                        new Flow(
                                                flow.source(),
                                                overPartition(flow.filter(), ranking),
                                                List.of(),
                                                Expression.ONE),
                                        snapshot::store),
                                id));
            case Source.Stored(StoreId id) ->
                covering(direct, id)
                        .or(() -> trace(
                                id,
                                flow.filter(),
                                snapshot.store(id).keyColumns().size()));
            case Source.LookedUp(Source.Side rows, var _, var _) ->
                covering(direct, rows.store())
                        .or(() -> Referrals.of(flow, snapshot::store)
                                .flatMap(referrals ->
                                        referrals.onAllShards(snapshot::scan, snapshot::store, MAX_REFERRERS)))
                        .or(() -> traceSide(
                                rows,
                                0,
                                flow.filter(),
                                snapshot.store(rows.store()).keyColumns().size()));
            case Source.Joined join ->
                covering(direct, join.left().store())
                        .or(() -> traceSide(join.left(), 0, flow.filter(), join.keyWidth()))
                        .or(() ->
                                traceSide(join.right(), join.left().columns().size(), flow.filter(), join.keyWidth()));
        };
    }

    /** A ranking's readers compute a formula anew, also one that it is partitioned by. This puts the stored result in its place. */
    private static Expression overPartition(Expression value, Store.Ranking ranking) {
        if (!(value instanceof Expression.Call call)) {
            return value;
        }
        for (int column : ranking.keyColumns()) {
            if (!ranking.inputs().isEmpty()
                    && ranking.inputs().stream()
                            .allMatch(
                                    input -> isFedAs(call, column, input.flow().columns()))) {
                return new Expression.Column(column, call.type());
            }
        }
        return ON_THE_WAY_TO_A_KEY.contains(call.function())
                ? new Expression.Call(
                        call.function(),
                        Expressions.each(call.arguments(), part -> overPartition(part, ranking)),
                        call.type())
                : call;
    }

    private static boolean isFedAs(Expression formula, int column, List<Expression> fed) {
        return formula.type().kind() == fed.get(column).type().kind()
                && Expressions.columns(formula).length() <= fed.size()
                && Normalizer.normalize(Expressions.substitute(formula, fed))
                        .equals(Normalizer.normalize(fed.get(column)));
    }

    private Optional<List<List<Object>>> covering(List<List<Object>> prefixes, StoreId store) {
        int width = snapshot.store(store).partitionWidth();
        return Optional.of(prefixes).filter(_ -> prefixes.stream().allMatch(prefix -> prefix.size() >= width));
    }

    /** Only conditions that NULL padding fails show that a row has come from this side's store. */
    private Optional<List<List<Object>>> traceSide(Source.Side side, int offset, Expression filter, int keyWidth) {
        int width = side.columns().size();
        List<Expression> own = Expressions.conjuncts(filter).stream()
                .filter(conjunct -> Expressions.columns(conjunct).stream()
                        .allMatch(column -> column >= offset && column < offset + width))
                .map(conjunct -> Expressions.shift(conjunct, -offset))
                .filter(conjunct -> !Evaluator.lenient(conjunct).test(new Object[width]))
                .map(conjunct -> Expressions.substitute(conjunct, side.columns()))
                .toList();
        return own.isEmpty() ? Optional.empty() : trace(side.store(), Expressions.and(own), keyWidth);
    }

    /** The first {@code keyWidth} key columns of the rows of an index that meet a condition. */
    private Optional<List<List<Object>>> trace(StoreId store, Expression condition, int keyWidth) {
        if (!(snapshot.store(store) instanceof Store.Index index) || ++steps > MAX_STEPS) {
            return Optional.empty();
        }
        var keys = new LinkedHashSet<List<Object>>();
        for (StoreInput input : index.inputs()) {
            Flow fed = input.flow();
            Expression filter =
                    Expressions.and(List.of(fed.filter(), Expressions.substitute(condition, fed.columns())));
            var keysOnly = new Flow(fed.source(), filter, fed.columns().subList(0, keyWidth), Expression.ONE);
            if (!narrowPrefixes(keysOnly)
                    .map(prefixes -> collect(keysOnly, prefixes, keys))
                    .orElse(false)) {
                return Optional.empty();
            }
        }
        return Optional.of(List.copyOf(keys));
    }

    /** False if there are too many. */
    private boolean collect(Flow flow, List<List<Object>> prefixes, Set<List<Object>> keys) {
        try (RowCursor rows = new ChainedCursor<>(prefixes, prefix -> snapshot.scan(flow, prefix))) {
            for (Object[] row = rows.next(); row != null && keys.size() <= MAX_KEYS; row = rows.next()) {
                keys.add(Arrays.stream(row)
                        .map(value -> value == null ? null : KeyCodec.canonical(value))
                        .toList());
            }
        }
        return keys.size() <= MAX_KEYS;
    }
}
