package dev.shunt.expiry;

import dev.shunt.algebra.Expiry;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Typing;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.session.write.RowEncoder;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Values;
import dev.shunt.value.Zone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Adds up some expiring rows for one table of totals. It throws if a formula fails or a total does not fit, and then nothing expires. */
final class RollupRows {
    /** Scans start when they are opened, so this many lookups share one wait for the network. */
    private static final int LOOKUPS_AT_ONCE = 256;

    /** What a group takes in the heap beyond its values. */
    private static final int GROUP_BYTES = 200;

    /** It is copied once more to be sent. */
    private static final long COPIES_OF_A_CHANGE = 2;

    private record Column(
            Expiry.Fold fold, Evaluator value, Evaluator filter, BinaryOperator<Object> combine, Object ofNoRows) {}

    private final Catalog.Writable table;
    private final RowEncoder encoder;
    private final Evaluator filter;
    private final List<Column> columns;

    /** Whether a group can grow, as it comes to keep a longer value. */
    private final boolean keepsValues;

    private final Map<ByteBuffer, Object[]> groups = new LinkedHashMap<>();
    private final BatchMemory memory;

    RollupRows(Expiry.Rollup rollup, Catalog.Writable table, BatchMemory memory) {
        this.memory = memory;
        this.table = table;
        encoder = new RowEncoder(table);
        filter = Evaluator.strict(rollup.filter());
        columns = IntStream.range(0, rollup.terms().size())
                .mapToObj(column -> columnOf(
                        rollup.terms().get(column),
                        table.definition().fields().get(column).type()))
                .toList();
        keepsValues =
                columns.stream().anyMatch(column -> column.fold == Expiry.Fold.MIN || column.fold == Expiry.Fold.MAX);
    }

    Catalog.Writable table() {
        return table;
    }

    void add(Object[] expiring) {
        if (!filter.test(expiring)) {
            return;
        }
        var row = new Object[columns.size()];
        for (int position = 0; position < row.length; position++) {
            Column column = columns.get(position);
            row[position] = column.filter.test(expiring) ? column.value.evaluate(expiring) : column.ofNoRows;
        }
        Object[] group = groups.putIfAbsent(ByteBuffer.wrap(encoder.delete(row).key()), row);
        if (group == null) {
            memory.hold(GROUP_BYTES + MemoryAllowance.sizeOf(row));
        } else if (keepsValues) {
            long before = MemoryAllowance.sizeOf(group);
            memory.hold(MemoryAllowance.sizeOf(addTo(group, row)) - before);
        } else {
            addTo(group, row);
        }
    }

    /**
     * The rows of the table that change. Each is right only if its key has not been written since the snapshot.
     *
     * @throws SqlException OUT_OF_MEMORY if several do not fit
     */
    List<RowChange> over(Snapshot snapshot) {
        return groups.values().stream()
                .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
                .flatMap(some -> over(snapshot, some).stream())
                .toList();
    }

    private List<RowChange> over(Snapshot snapshot, List<Object[]> some) {
        Flow all = snapshot.catalog()
                .relations()
                .get(table.definition().name())
                .flows()
                .getFirst();
        var scans = new ArrayList<RowCursor>();
        try {
            some.forEach(group -> scans.add(snapshot.scan(all, encoder.keyValues(group))));
            var changes = new ArrayList<RowChange>();
            for (Object[] group : some) {
                Object[] stored = scans.get(changes.size()).next();
                RowChange change = encoder.upsert(stored == null ? group : addTo(stored.clone(), group));
                changes.add(change);
                memory.hold(COPIES_OF_A_CHANGE * (change.key().length + change.row().length));
                if (memory.isFull() && groups.size() > 1) {
                    throw new SqlException(
                            SqlState.OUT_OF_MEMORY,
                            "the rows of %s that would change do not fit in memory"
                                    .formatted(table.definition().name()));
                }
            }
            return changes;
        } finally {
            scans.forEach(RowCursor::close);
        }
    }

    private Object[] addTo(Object[] group, Object[] more) {
        for (int column = 0; column < group.length; column++) {
            if (more[column] != null) {
                group[column] = group[column] == null
                        ? more[column]
                        : columns.get(column).combine.apply(group[column], more[column]);
            }
        }
        return group;
    }

    private static Column columnOf(Expiry.Term term, Type type) {
        var typing = new Typing(Zone.UTC);
        BinaryOperator<Object> combine = switch (term.fold()) {
            case KEY -> (first, _) -> first;
            case MIN -> BinaryOperator.minBy(Values::compare);
            case MAX -> BinaryOperator.maxBy(Values::compare);
            case COUNT, SUM -> {
                Evaluator sum = Evaluator.strict(typing.assign(
                        typing.operator("+", new Expression.Column(0, type), new Expression.Column(1, type)), type));
                yield (first, second) -> sum.evaluate(new Object[] {first, second});
            }
        };
        return new Column(
                term.fold(),
                Evaluator.strict(term.value()),
                Evaluator.strict(term.filter()),
                combine,
                term.fold() == Expiry.Fold.COUNT ? ValueText.parse("0", type) : null);
    }
}
