package dev.shunt.inspect;

import dev.shunt.inspect.Inspection.Example;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Counts differing rows, and keeps the first in the order of their values, so that a row's two forms come together. */
public final class Differences {
    private final int wanted;
    private final Zone zone;
    private final TreeMap<byte[], Object[]> kept = new TreeMap<>(Arrays::compareUnsigned);
    private long onlyInFirst;
    private long onlyInSecond;

    Differences(int wanted) {
        this(wanted, Zone.UTC);
    }

    private Differences(int wanted, Zone zone) {
        this.wanted = wanted;
        this.zone = zone;
    }

    /** Of two lists of rows, in whatever order. Times are shown in the zone. */
    public static RowCounts between(
            List<Object[]> first, List<Object[]> second, List<String> columns, int wanted, Zone zone) {
        var surpluses = new TreeMap<byte[], Object[]>(Arrays::compareUnsigned);
        first.forEach(row -> count(row, -1, surpluses));
        second.forEach(row -> count(row, 1, surpluses));
        var differences = new Differences(wanted, zone);
        surpluses.values().forEach(differences::add);
        return differences.counts(1, first.size(), columns);
    }

    private static void count(Object[] row, long sign, TreeMap<byte[], Object[]> surpluses) {
        Object[] counted = surpluses.computeIfAbsent(KeyCodec.encode(row), _ -> Arrays.copyOf(row, row.length + 1));
        counted[row.length] = counted[row.length] instanceof Long surplus ? surplus + sign : sign;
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
                kept.values().stream().map(this::example).toList());
    }

    private Example example(Object[] row) {
        return new Example(
                (Long) row[row.length - 1],
                Arrays.stream(row, 0, row.length - 1)
                        .map(value -> Optional.ofNullable(value).map(known -> ValueText.format(known, zone)))
                        .toList());
    }
}
