package dev.shunt.inspect;

import dev.shunt.inspect.Inspection.Example;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.ValueText;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Counts differing rows, and keeps the first in the order of their values, so that a row's two forms come together. */
final class Differences {
    private final int wanted;
    private final TreeMap<byte[], Object[]> kept = new TreeMap<>(Arrays::compareUnsigned);
    private long onlyInFirst;
    private long onlyInSecond;

    Differences(int wanted) {
        this.wanted = wanted;
    }

    /** The row ends in how many more of it the second side has. */
    void add(Object[] row) {
        long surplus = (Long) row[row.length - 1];
        if (surplus == 0) {
            return;
        }
        onlyInFirst += Math.max(0, -surplus);
        onlyInSecond += Math.max(0, surplus);
        kept.put(KeyCodec.encode(row), row);
        if (kept.size() > wanted) {
            kept.pollLastEntry();
        }
    }

    RowCounts counts(double share, long compared, List<String> columns) {
        return new RowCounts(
                share,
                compared,
                onlyInFirst,
                onlyInSecond,
                columns,
                kept.values().stream().map(Differences::example).toList());
    }

    private static Example example(Object[] row) {
        return new Example(
                (Long) row[row.length - 1],
                Arrays.stream(row, 0, row.length - 1)
                        .map(value -> Optional.ofNullable(value).map(ValueText::format))
                        .toList());
    }
}
