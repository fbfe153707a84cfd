package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Target;
import dev.shunt.value.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How far a PostgreSQL source has got. An LSN is a place in the server's log.
 *
 * @param lsn every transaction that committed before it has been applied, or is part of a copy
 * @param tables those whose rows are this source's own, by {@link Target#id}
 * @param timeline the history that the places belong to
 * @param last the last transaction that the server sent before {@code lsn}
 * @param places the newest of those that have been committed since then, at which the slot may stand, in their order
 * @param byteaOutput the server's when it was first asked. Under another, the same bytes would be another key here
 */
record Position(
        String slot,
        long lsn,
        Map<Integer, Copy> tables,
        Optional<Timeline> timeline,
        Optional<PgOutputMessage.Begin> last,
        Optional<List<Long>> places,
        @Since(5) Optional<String> byteaOutput) {
    /** Two minutes' worth while only other tables are written. A server saves its slots more often than that. */
    private static final int MOST_PLACES = 256;

    private static final int NAME_IN_SLOT = 40;

    /**
     * @param oid the table's identity on the server
     * @param columns those that were taken from the server
     * @param lsn once the copy is whole: it holds the transactions that committed before this
     * @param gap why the stream has not kept the copy right, if it has not
     * @param fill present while it lacks rows or columns, which are brought beside the stream
     */
    record Copy(
            long oid,
            List<String> columns,
            Optional<Long> lsn,
            Coverage coverage,
            Optional<String> gap,
            Optional<Fill> fill) {
        static final Copy UNFINISHED =
                new Copy(0, List.of(), Optional.empty(), Coverage.NONE, Optional.empty(), Optional.empty());

        /** One that the stream keeps right from this place on. */
        static Copy of(Origin origin, long lsn, Coverage coverage) {
            return new Copy(
                    origin.oid(), origin.columns(), Optional.of(lsn), coverage, Optional.empty(), Optional.empty());
        }

        /** It keeps its columns, which tell that it {@link #wasFollowed}. */
        Copy unfinished() {
            return UNFINISHED.withColumns(columns);
        }

        /** Whether the table has had a whole copy, if not now. */
        boolean wasFollowed() {
            return !columns.isEmpty();
        }

        boolean isBroken() {
            return gap.isPresent() || lsn.isEmpty();
        }

        Copy withColumns(List<String> next) {
            return new Copy(oid, next, lsn, coverage, gap, fill);
        }

        Copy with(Optional<Fill> progress) {
            return new Copy(oid, columns, lsn, coverage, gap, progress);
        }

        /** With the origin's other columns too, as the server has them now. */
        Copy widenedTo(Origin origin) {
            List<String> added = origin.columns().stream()
                    .filter(column -> !columns.contains(column))
                    .toList();
            return new Copy(oid, origin.columns(), lsn, coverage.withColumnsOf(origin.coverage(), added), gap, fill);
        }

        boolean lacksWhatIsInSight() {
            return fill.filter(Fill::isMissedByReaders).isPresent();
        }

        /** It is unfinished again if the server's rows have changed unannounced, as another copy mends that. */
        Copy after(Coverage.Reading reading, long place, boolean sameRows, Origin origin) {
            Optional<String> found = coverage.gapBefore(reading);
            Set<String> onServer = reading.coverage().columns().keySet();
            if (found.isEmpty()) {
                if (!sameRows
                        || !coverage.hasSameStructureAs(reading, origin.key())
                        || !columns.stream()
                                .filter(onServer::contains)
                                .allMatch(column -> coverage.hasSameColumnAs(reading.coverage(), column))) {
                    return unfinished();
                }
                origin.requireColumnsAmong(onServer);
            }
            return new Copy(oid, columns, lsn, reading.coverage().datingKeysOf(coverage, place), found, fill);
        }
    }

    /** The slot's name is partly random, so that neither another cluster nor a run from before a reset shares it. */
    static Position first(String source) {
        String name = source.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
        String slot = "shunt_%s_%08x"
                .formatted(
                        name.substring(0, Math.min(name.length(), NAME_IN_SLOT)),
                        ThreadLocalRandom.current().nextInt());
        return new Position(slot, 0, Map.of(), Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());
    }

    Position printingBytesAs(String style) {
        return new Position(slot, lsn, tables, timeline, last, places, Optional.of(style));
    }

    Position at(long next, Optional<PgOutputMessage.Begin> lastBefore) {
        var kept = new ArrayList<>(places.filter(_ -> lastBefore.equals(last)).orElse(List.of()));
        kept.removeIf(place -> place >= next);
        kept.add(next);
        if (kept.size() > MOST_PLACES) {
            kept.removeFirst();
        }
        return new Position(slot, next, tables, timeline, lastBefore, Optional.of(kept), byteaOutput);
    }

    /** A standby's slot has places of its own, and there the timeline tells what was lost. */
    Position on(Timeline next) {
        return new Position(
                slot,
                lsn,
                tables,
                Optional.of(next),
                last,
                places.filter(_ -> timeline.equals(Optional.of(next))),
                byteaOutput);
    }

    /** All its tables are to be copied again. */
    Position withoutCopies() {
        var next = new TreeMap<>(tables);
        next.replaceAll((_, copy) -> copy.unfinished());
        return withTables(next);
    }

    /** For another cluster, in which the columns that were being filled are absent, and their slots mean something else. */
    Position withoutColumnFills() {
        var next = new TreeMap<>(tables);
        next.replaceAll((_, copy) -> copy.with(copy.fill.filter(Fill::isMissedByReaders)));
        return withTables(next);
    }

    Position withTables(Map<Integer, Copy> next) {
        return new Position(slot, lsn, next, timeline, last, places, byteaOutput);
    }

    Position with(Target table, Copy copy) {
        return with(table.id(), copy);
    }

    Position with(int table, Copy copy) {
        var next = new TreeMap<>(tables);
        next.put(table, copy);
        return withTables(next);
    }

    Copy copyOf(Target table) {
        return tables.get(table.id());
    }

    /** Whether some table has a gap, or must be copied again. */
    boolean isBroken() {
        return tables.values().stream().anyMatch(Copy::isBroken);
    }

    /** A copy may be ahead of the stream. */
    long furthestLsn() {
        return tables.values().stream().mapToLong(copy -> copy.lsn.orElse(0L)).reduce(lsn, Math::max);
    }

    /** Whether some table has ever had a whole copy. Its rows here may then be the only ones left, also while it awaits another. */
    boolean hasFollowed() {
        return hasCopies() || tables.values().stream().anyMatch(copy -> !copy.columns.isEmpty());
    }

    /**
     * Whether a stream from this place of the slot can be checked against the position. Without copies the slot may rightly be
     * ahead, and a position that was taken from the slot does not know its last transaction.
     */
    boolean isReachedFrom(long confirmed) {
        return hasCopies() || (hasFollowed() && last.isPresent() && confirmed <= lsn);
    }

    boolean hasCopies() {
        return tables.values().stream().anyMatch(copy -> copy.lsn.isPresent());
    }

    /** Whether the stream has brought the tables that were copied earlier up to those copied later. */
    boolean isConsistent() {
        return tables.values().stream()
                .allMatch(copy -> copy.lsn.filter(at -> at <= lsn).isPresent() && !copy.lacksWhatIsInSight());
    }
}
