package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Target;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How far a PostgreSQL source has got. An LSN is a place in the server's log.
 *
 * @param lsn every transaction that committed before it has been applied, or is part of a copy
 * @param tables those whose rows are this source's own, by {@link Target#id}
 */
record Position(String slot, long lsn, Map<Integer, Copy> tables) {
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

        Copy after(Coverage.Reading reading) {
            return new Copy(oid, columns, lsn, reading.coverage(), coverage.gapBefore(reading));
        }
    }

    /** The slot's name is partly random, so that neither another cluster nor a run from before a reset shares it. */
    static Position first(String source) {
        String name = source.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
        String slot = "shunt_%s_%08x"
                .formatted(
                        name.substring(0, Math.min(name.length(), NAME_IN_SLOT)),
                        ThreadLocalRandom.current().nextInt());
        return new Position(slot, 0, Map.of());
    }

    Position at(long next) {
        return new Position(slot, next, tables);
    }

    Position withTables(Map<Integer, Copy> next) {
        return new Position(slot, lsn, next);
    }

    /** The stream need not begin before the first copy. */
    Position copied(Target table, Copy copy) {
        return with(table, copy).at(hasCopies() ? lsn : copy.lsn.orElseThrow());
    }

    Position with(Target table, Copy copy) {
        var next = new TreeMap<>(tables);
        next.put(table.id(), copy);
        return withTables(next);
    }

    Copy copyOf(Target table) {
        return tables.get(table.id());
    }

    boolean hasGaps() {
        return tables.values().stream().anyMatch(copy -> copy.gap.isPresent());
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
