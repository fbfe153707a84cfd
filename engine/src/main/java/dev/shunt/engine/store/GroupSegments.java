package dev.shunt.engine.store;

import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.segment.Segment;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The segments under one shard's groups, for one thread. Each build adds some: one for all its totals, and one for each
 * MINIMUM or MAXIMUM. So a new accumulator writes nothing for the old ones.
 *
 * <p>A group's first write after a build copies its fields from the segments into its record, and marks the record with
 * the newest segment. From then on the record alone counts, but for an extreme's further values.
 */
final class GroupSegments {
    /** {@code positions} has, for each column after the key, its accumulator's position, or -1 if that is not wanted. */
    private record Opened(int space, int[] positions, boolean extreme, SegmentCursor cursor) {}

    private final GroupLayout layout;
    private final List<Opened> segments = new ArrayList<>();
    private final GroupRecord format;
    private final int inlineValues;
    private final ByteWriter writer = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();
    private int newest;

    /** Only for writing does a record get all its accumulators, and more of an extreme than its first value. */
    GroupSegments(GroupLayout layout, StateReader state, boolean sweep, boolean forWriting) {
        this.layout = layout;
        this.format = layout.newRecord();
        this.inlineValues = forWriting ? Extremes.INLINE_VALUES : 1;
        for (Segment segment : SegmentCatalog.read(state, layout.store())) {
            newest = segment.space();
            int[] positions = segment.accumulators().stream()
                    .mapToInt(layout::positionOf)
                    .map(position -> position <= 0 || forWriting || layout.needs(position) ? position : -1)
                    .toArray();
            Arrays.stream(positions)
                    .filter(position -> position >= 0)
                    .findFirst()
                    .ifPresent(position -> {
                        RowOrder order = layout.segmentOrder(position);
                        segments.add(new Opened(
                                segment.space(),
                                positions,
                                layout.kind(position).isExtreme(),
                                sweep ? segment.sweep(state, order) : segment.probe(state, order)));
                    });
        }
    }

    /** The space of the store's newest segment, or 0 if it has none. */
    int newest() {
        return newest;
    }

    void seek(byte[] position) {
        segments.forEach(segment -> segment.cursor.seek(position));
    }

    /** The least key, from the last seek or {@link #pass} on, that starts with the prefix; null if there is none. */
    byte[] nextKey(byte[] prefix) {
        byte[] least = null;
        for (Opened segment : segments) {
            if (segment.cursor.isWithin(prefix) && (least == null || segment.cursor.compareTo(least) < 0)) {
                least = segment.cursor.key(layout.keyWidth());
            }
        }
        return least;
    }

    /** Moves beyond a key that is not behind. */
    void pass(byte[] key) {
        for (Opened segment : segments) {
            for (int steps = 0; segment.cursor.isWithin(key); steps++) {
                if (steps < Extremes.INLINE_VALUES) {
                    segment.cursor.next();
                } else if (Keys.beyond(key) == null) {
                    segment.cursor.skip(Long.MAX_VALUE);
                } else {
                    segment.cursor.seek(Keys.beyond(key));
                }
            }
        }
    }

    boolean has(byte[] key) {
        seek(key);
        return nextKey(key) != null;
    }

    /** A stored record, which may be null, with the fields that it still lacks. */
    byte[] complete(byte[] key, byte[] stored) {
        return complete(key, stored, true);
    }

    /** Without {@code seeking}, the segments must stand at the key or after it. */
    byte[] complete(byte[] key, byte[] stored, boolean seeking) {
        int copied = GroupRecord.copiedThrough(stored);
        if (copied >= newest) {
            return stored;
        }
        writer.reset();
        writer.writeBytes(stored == null ? Keys.EMPTY : stored);
        for (Opened segment : segments) {
            if (segment.space > copied) {
                if (seeking) {
                    segment.cursor.seek(key);
                }
                if (segment.cursor.isWithin(key)) {
                    copy(segment, key);
                }
            }
        }
        return writer.size() == 0 ? null : writer.toByteArray();
    }

    private void copy(Opened segment, byte[] key) {
        if (segment.extreme) {
            var extremes = new Extremes(layout.kind(segment.positions[0]) == Accumulator.Kind.MAXIMUM);
            extremes.startWith(values(segment.cursor, key), inlineValues);
            format.writeField(segment.positions[0], extremes, writer, scratch);
            return;
        }
        for (int column = 0; column < segment.positions.length; column++) {
            int position = segment.positions[column];
            if (position >= 0) {
                format.writeTotal(position, segment.cursor.get(layout.keyWidth() + column), writer);
            }
        }
    }

    /** A group's values in the segment of one extreme, without the first {@code skipped}. */
    SortedValues values(int accumulator, byte[] key, long skipped) {
        SegmentCursor cursor = segments.stream()
                .filter(segment -> segment.positions[0] == accumulator)
                .findFirst()
                .orElseThrow()
                .cursor;
        cursor.seek(key);
        cursor.skip(skipped);
        return values(cursor, key);
    }

    private SortedValues values(SegmentCursor cursor, byte[] key) {
        return new SortedValues() {
            @Override
            public boolean hasValue() {
                return cursor.isWithin(key);
            }

            @Override
            public Object value() {
                return cursor.get(layout.keyWidth());
            }

            @Override
            public long take() {
                long count = cursor.weight();
                cursor.next();
                return count;
            }
        };
    }
}
