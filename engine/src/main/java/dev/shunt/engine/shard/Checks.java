package dev.shunt.engine.shard;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.operator.table.FilledTableOperator;
import dev.shunt.storage.StateReader;
import dev.shunt.trace.Trace;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Remembers the first row of each check, so that an epoch reads only the checks that it wrote. */
final class Checks {
    /** Every failure goes into the log with each epoch that is published. */
    private static final int MOST_CHARACTERS = 400;

    private final StateReader state;
    private Map<StoreId, Watched> checks = Map.of();

    /** The first row that some traces of a check have. */
    private static final class Watched {
        private StoreNode node;
        private Map<String, Trace> traces;
        private Optional<RowFailure> firstRow = Optional.empty();
    }

    Checks(StateReader state) {
        this.state = state;
    }

    void reconcile(Program program) {
        Map<StoreId, Watched> known = checks;
        checks = new LinkedHashMap<>();
        for (StoreNode node : program.stores()) {
            if (node.store() instanceof Store.Check || node.operator() instanceof FilledTableOperator) {
                Watched watched =
                        Objects.requireNonNullElseGet(known.get(node.store().id()), Watched::new);
                watched.node = node;
                checks.put(node.store().id(), watched);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A space's map never changes, so the same one has the same rows.
    List<RowFailure> failures(WorkContext work) {
        var failures = new ArrayList<RowFailure>();
        for (Watched check : checks.values()) {
            Map<String, Trace> traces = state.traces(check.node.space());
            if (traces != check.traces) {
                check.firstRow = read(check.node, traces, work);
                check.traces = traces;
            }
            check.firstRow.ifPresent(failures::add);
        }
        return failures;
    }

    /** Its inputs may differ in width, and each width has its own trace. */
    private static Optional<RowFailure> read(StoreNode check, Map<String, Trace> traces, WorkContext work) {
        if (check.operator() instanceof FilledTableOperator) {
            return FilledTableOperator.surplusOf(traces)
                    .flatMap(surplus -> firstRow(surplus, work))
                    .map(row -> collision(check.store(), row));
        }
        return new TreeMap<>(traces)
                .values().stream()
                        .flatMap(trace -> firstRow(trace, work).stream())
                        .findFirst()
                        .map(row -> describe(check.store().id(), row));
    }

    private static Optional<Object[]> firstRow(Trace trace, WorkContext work) {
        var row = new Object[trace.shape().width()];
        var columns = new BitSet();
        columns.set(0, row.length);
        BatchCursor cursor = trace.scan(PositionRange.ALL, columns, work);
        for (WeightedBatch rows = cursor.next(); rows != null; rows = cursor.next()) {
            WeightedBatch shown = rows.whereWeight(weight -> weight > 0);
            if (shown.size() > 0) {
                Arrays.setAll(row, column -> shown.get(column, 0));
                return Optional.of(row);
            }
        }
        return Optional.empty();
    }

    private static RowFailure describe(StoreId check, Object[] row) {
        String[] stateAndMessage = ((String) row[0]).split(":", 2);
        return new RowFailure(
                check,
                SqlState.valueOf(stateAndMessage[0]),
                brief(stateAndMessage[1].strip()),
                show(row, 1, row.length));
    }

    private static RowFailure collision(Store table, Object[] row) {
        String message = "another row has the key %s too".formatted(show(row, 0, table.partitionWidth()));
        return new RowFailure(table.id(), SqlState.UNIQUE_VIOLATION, message, show(row, 0, row.length));
    }

    private static String show(Object[] row, int from, int until) {
        return brief(Arrays.stream(row, from, until)
                .map(value -> value == null ? "null" : brief(ValueText.format(value)))
                .collect(Collectors.joining(", ", "(", ")")));
    }

    private static String brief(String text) {
        if (text.length() <= MOST_CHARACTERS) {
            return text;
        }
        int end = Character.isLowSurrogate(text.charAt(MOST_CHARACTERS)) ? MOST_CHARACTERS - 1 : MOST_CHARACTERS;
        return text.substring(0, end) + "...";
    }
}
