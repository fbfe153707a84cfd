package dev.shunt.estimate.sample;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.trace.Trace;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.ValueText;
import dev.shunt.work.WorkContext;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** A key of a store as people read it, and how many stored rows it has on one shard. */
public record HeavyKey(String text, long rows) {
    public static final Comparator<HeavyKey> BY_ROWS = Comparator.comparingLong(HeavyKey::rows);

    private static final int PROBES = 32;
    private static final int MOST_CHARACTERS_OF_A_VALUE = 100;

    /** The heaviest among the keys of a few rows, at even strides. Empty if none of them can have more than one row. */
    public static Optional<HeavyKey> in(Store store, Collection<Trace> parts, WorkContext work) {
        if (store instanceof Store.Table || store instanceof Store.Output || store instanceof Store.Check) {
            return Optional.empty();
        }
        int width = store.indexOrder().isPresent() ? 1 : store.keyColumns().size();
        // The others are the totals of groups.
        List<Trace> lists = parts.stream()
                .filter(part -> part.shape().order().parts().size() > width)
                .toList();

        var counted = new LinkedHashMap<ByteBuffer, HeavyKey>();
        lists.stream().max(Comparator.comparingLong(Trace::storedRows)).ifPresent(largest -> {
            RowOrder order = largest.shape().order();
            long probes = Math.min(PROBES, largest.storedRows());
            for (int probe = 0; probe < probes; probe++) {
                rowAt((2 * probe + 1) * largest.storedRows() / (2 * probes), largest, width, work)
                        .ifPresent(row -> {
                            var out = new ByteWriter();
                            order.writeLeading(width, row, 0, out);
                            byte[] key = out.toByteArray();
                            counted.computeIfAbsent(
                                    ByteBuffer.wrap(key),
                                    _ -> new HeavyKey(
                                            textOf(row, order, width),
                                            lists.stream()
                                                    .mapToLong(
                                                            part -> part.storedRowsIn(PositionRange.within(key), work))
                                                    .sum()));
                        });
            }
        });
        return counted.values().stream().max(BY_ROWS);
    }

    /** A batch that starts with it, unless it has been retracted. */
    private static Optional<WeightedBatch> rowAt(long storedRow, Trace trace, int width, WorkContext work) {
        return trace
                .read(
                        List.of(trace.rangeOfStoredRows(storedRow, 1, work)),
                        trace.shape().order().columns(width),
                        work)
                .toList()
                .stream()
                .filter(batch -> batch.size() > 0)
                .findFirst();
    }

    private static String textOf(WeightedBatch row, RowOrder order, int width) {
        return order.parts().stream()
                .limit(width)
                .map(part -> row.get(part.column(), 0))
                .map(value -> value == null ? "null" : brief(ValueText.format(value)))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String brief(String text) {
        return text.codePointCount(0, text.length()) <= MOST_CHARACTERS_OF_A_VALUE
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MOST_CHARACTERS_OF_A_VALUE)) + "...";
    }
}
