package dev.shunt.query.operator;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.WindowSlice;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sorts by partition and order, and computes the calls for one partition at a time. */
public final class WindowCursor implements RowCursor {
    private final Relation.Window window;
    private final Sorter sorter;
    private final RowFunction arguments;
    private final MemoryAllowance.Account memory;
    private Iterator<Object[]> finished = Collections.emptyIterator();
    private Sorter.Keyed ahead;

    public WindowCursor(Relation.Window window, RowCursor input, MemoryAllowance allowance) {
        List<SortKey> partition = window.partition().stream()
                .map(value -> new SortKey(value, false, false))
                .toList();
        this.window = window;
        this.sorter = new Sorter(input, Lists.concatenate(partition, window.order()), Long.MAX_VALUE, allowance);
        this.arguments = new RowFunction(WindowCall.arguments(window.calls()));
        this.memory = allowance.open("a window");
    }

    @Override
    public Object[] next() {
        if (!finished.hasNext()) {
            memory.releaseAll();
            finished = compute(nextPartition()).iterator();
        }
        return finished.hasNext() ? finished.next() : null;
    }

    @Override
    public void close() {
        sorter.close();
        memory.releaseAll();
    }

    private List<Sorter.Keyed> nextPartition() {
        var rows = new ArrayList<Sorter.Keyed>();
        ahead = ahead == null ? sorter.nextKeyed() : ahead;
        while (ahead != null
                && (rows.isEmpty()
                        || sorter.compare(
                                        rows.getFirst(),
                                        ahead,
                                        window.partition().size())
                                == 0)) {
            rows.add(ahead);
            ahead = sorter.nextKeyed();
        }
        return rows;
    }

    private List<Object[]> compute(List<Sorter.Keyed> rows) {
        List<Object[]> keys = rows.stream()
                .map(row -> Arrays.copyOfRange(row.key(), window.partition().size(), row.key().length))
                .toList();
        List<Object[]> values =
                rows.stream().map(row -> arguments.apply(row.row())).toList();
        values.forEach(memory::hold);
        for (int index = 0; index < window.calls().size(); index++) {
            int column = index;
            WindowCall call = window.calls().get(column);
            if (call.kind() == WindowCall.Kind.CONCATENATE) {
                // Each row's result may have as many elements as there are rows.
                memory.holdBytes((long) rows.size() * Math.min(rows.size(), mostRows(call.frame())) * Long.BYTES);
            }
            Object[] results = WindowSlice.compute(
                    call,
                    window.order(),
                    keys,
                    values.stream().map(row -> row[column]).toList());
            for (int row = 0; row < results.length; row++) {
                values.get(row)[column] = results[row];
            }
        }
        return IntStream.range(0, rows.size())
                .mapToObj(row -> RowFunction.concatenate(rows.get(row).row(), values.get(row)))
                .toList();
    }

    private static long mostRows(Frame frame) {
        return frame.unit() == Frame.Unit.ROWS
                        && frame.start().isBounded()
                        && frame.end().isBounded()
                ? Stream.of(frame.start(), frame.end())
                        .mapToLong(bound -> bound.offset() instanceof Long rows ? Math.min(rows, Integer.MAX_VALUE) : 1)
                        .sum()
                : Integer.MAX_VALUE;
    }
}
