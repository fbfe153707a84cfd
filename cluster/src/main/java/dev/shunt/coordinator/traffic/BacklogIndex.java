package dev.shunt.coordinator.traffic;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator.HashedKeys;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds keys among the backlog's changes, at a cost that does not grow with the traffic. Each change is hashed once, when the
 * first question comes after it. They are kept in segments, each of which is dropped whole once the frontier has passed it.
 */
final class BacklogIndex {
    private static final int SEGMENT_ROWS = 1 << 15;

    /** {@code point} is the commit point at which it ends. */
    record Placed(long point, Portion portion) {}

    record Change(long point, ChangeBlock.Cursor change) {}

    private static final class Segment {
        /** The point before its first portion. */
        final long from;

        final List<ChangeBlock> blocks = new ArrayList<>();

        /** By a key's hash, the block and the offset of its last change. A key whose hash another has taken takes the next. */
        final Long2LongOpenHashMap places = new Long2LongOpenHashMap(SEGMENT_ROWS);

        long rows;

        Segment(long from) {
            this.from = from;
            places.defaultReturnValue(-1);
        }

        void add(ChangeBlock block) {
            long number = blocks.size();
            blocks.add(block);
            // Large rows and empty blocks must fill it too, as it keeps them in memory.
            rows += 1 + block.rows() + (block.bytes().length >> 8);
            for (ChangeBlock.Cursor change = block.cursor(); change.next(); ) {
                long place = number << Integer.SIZE | change.offset();
                long hash = change.keyHash();
                for (long other = places.put(hash, place);
                        other >= 0 && !at(other).change.hasKeyOf(change);
                        other = places.put(++hash, place)) {
                    places.put(hash, other);
                }
            }
        }

        Change at(long place) {
            int block = (int) (place >>> Integer.SIZE);
            return new Change(from + block + 1, blocks.get(block).at((int) place));
        }
    }

    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private final ArrayDeque<Placed> withFiles = new ArrayDeque<>();
    private long from;
    private long end;

    CommitPoint end() {
        return new CommitPoint(end);
    }

    /** From now on it tells of what comes after this point. If it lacks the start of that, it begins again there. */
    void startAfter(CommitPoint point) {
        if (point.position() < from || point.position() > end) {
            segments.clear();
            withFiles.clear();
            end = point.position();
        }
        from = point.position();
        while (segments.size() > 1
                && segments.getFirst().from + segments.getFirst().blocks.size() <= from) {
            segments.removeFirst();
        }
        while (!withFiles.isEmpty() && withFiles.getFirst().point <= from) {
            withFiles.removeFirst();
        }
    }

    void forgetUpTo(CommitPoint point) {
        if (point.position() > from) {
            startAfter(point);
        }
    }

    /** Takes the portion that follows {@link #end}. */
    void add(Portion portion) {
        if (segments.isEmpty() || segments.getLast().rows >= SEGMENT_ROWS) {
            segments.add(new Segment(end));
        }
        segments.getLast().add(portion.changes());
        end++;
        if (!portion.files().isEmpty()) {
            withFiles.add(new Placed(end, portion));
        }
    }

    /** Oldest first. It has the last change of each key with one of these hashes, and may have others. */
    List<Change> changesOf(List<HashedKeys> tables) {
        var found = new ArrayList<Change>();
        for (Segment segment : segments) {
            for (HashedKeys table : tables) {
                for (long wanted : table.hashes()) {
                    for (long hash = wanted; segment.places.containsKey(hash); hash++) {
                        found.add(segment.at(segment.places.get(hash)));
                    }
                }
            }
        }
        found.removeIf(change -> change.point <= from);
        found.sort(Comparator.comparingLong(Change::point));
        return found;
    }

    /** The portions that have files, oldest first. */
    List<Placed> loads() {
        return List.copyOf(withFiles);
    }
}
