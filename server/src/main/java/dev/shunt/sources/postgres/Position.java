package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Target;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * How far a PostgreSQL source has got. An LSN is a place in the server's log.
 *
 * @param lsn every transaction that committed before it has been applied, or is part of a copy
 * @param tables those whose rows are this source's own, by {@link Target#id}
 * @param timeline the history that the places belong to
 * @param last the last transaction that the server sent before {@code lsn}
 */
record Position(
        String slot,
        long lsn,
        Map<Integer, Copy> tables,
        Optional<Timeline> timeline,
        Optional<PgOutputMessage.Begin> last) {
    private static final int NAME_IN_SLOT = 40;

    /**
     * @param oid the table's identity on the server
     * @param columns those that were taken from the server
     * @param lsn once the copy is whole: it holds the transactions that committed before this
     * @param gap why the stream has not kept the copy right, if it has not
     */
    record Copy(long oid, List<String> columns, Optional<Long> lsn, Coverage coverage, Optional<String> gap) {
        static final Copy UNFINISHED = new Copy(0, List.of(), Optional.empty(), Coverage.NONE, Optional.empty());

        Copy covering(Coverage next) {
            return new Copy(oid, columns, lsn, next, gap);
        }

        Copy withColumns(List<String> next) {
            return new Copy(oid, next, lsn, coverage, gap);
        }

        /** It is unfinished again if the server's rows have changed unannounced, as another copy mends that. */
        Copy after(Coverage.Reading reading, Target target) {
            Optional<String> found = coverage.gapBefore(reading);
            List<String> shared = target.columnNames().stream()
                    .filter(reading.coverage().columns()::containsKey)
                    .toList();
            if (found.isEmpty()
                    && (!coverage.hasSameRowsAs(reading)
                            || !shared.stream().allMatch(column -> hasValuesOf(column, reading, target)))) {
                return UNFINISHED;
            }
            List<String> all =
                    Stream.concat(columns.stream(), shared.stream()).distinct().toList();
            return new Copy(oid, all, lsn, reading.coverage(), found);
        }

        /** A column that the server has just gained needs no copy if it begins as NULL on both sides. */
        private boolean hasValuesOf(String column, Coverage.Reading reading, Target target) {
            int number = reading.coverage().columns().get(column);
            return columns.contains(column)
                    ? Objects.equals(coverage.columns().get(column), number)
                    : coverage.columns().values().stream().allMatch(earlier -> earlier < number)
                            && !reading.defaulted().contains(column)
                            && target.newRow()[target.columnNames().indexOf(column)] == null;
        }
    }

    /** The slot's name is partly random, so that neither another cluster nor a run from before a reset shares it. */
    static Position first(String source) {
        String name = source.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
        String slot = "shunt_%s_%08x"
                .formatted(
                        name.substring(0, Math.min(name.length(), NAME_IN_SLOT)),
                        ThreadLocalRandom.current().nextInt());
        return new Position(slot, 0, Map.of(), Optional.empty(), Optional.empty());
    }

    Position at(long next, Optional<PgOutputMessage.Begin> lastBefore) {
        return new Position(slot, next, tables, timeline, lastBefore);
    }

    Position on(Timeline next) {
        return new Position(slot, lsn, tables, Optional.of(next), last);
    }

    Position withTables(Map<Integer, Copy> next) {
        return new Position(slot, lsn, next, timeline, last);
    }

    Position with(Target table, Copy copy) {
        var next = new TreeMap<>(tables);
        next.put(table.id(), copy);
        return withTables(next);
    }

    Copy copyOf(Target table) {
        return tables.get(table.id());
    }

    /** Whether some table has a gap, or must be copied again. */
    boolean isBroken() {
        return tables.values().stream().anyMatch(copy -> copy.gap.isPresent() || copy.lsn.isEmpty());
    }

    /** A copy may be ahead of the stream. */
    long furthestLsn() {
        return tables.values().stream().mapToLong(copy -> copy.lsn.orElse(0L)).reduce(lsn, Math::max);
    }

    boolean hasCopies() {
        return tables.values().stream().anyMatch(copy -> copy.lsn.isPresent());
    }

    /** Whether the stream has brought the tables that were copied earlier up to those copied later. */
    boolean isConsistent() {
        return tables.values().stream()
                .allMatch(copy -> copy.lsn.filter(at -> at <= lsn).isPresent());
    }
}
