package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.Columns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The order of a store's rows. A row's <em>position</em> is the bytes of its parts, one after another, and positions
 * compare as unsigned bytes. No position is a prefix of another, and equal positions mean the same row.
 */
public record RowOrder(List<Part> parts) {
    /** From so many bytes on, it pays to compare them many at a time. */
    private static final int LONG_PART = 64;

    public sealed interface Part {
        /** The one that it is made from, or -1. */
        int column();

        void write(Columns rows, int row, ByteWriter out);
    }

    /** A column in SQL's order, in which 1.0 and 1.00 are equal. */
    public record Key(int column, boolean descending, boolean nullsFirst) implements Part {
        @Override
        public void write(Columns rows, int row, ByteWriter out) {
            if (descending || nullsFirst) {
                KeyCodec.write(out, rows.get(column, row), descending, nullsFirst);
            } else {
                rows.writeKey(column, row, out);
            }
        }
    }

    /** A column exactly as it is written, in an order that means nothing. */
    public record Exact(int column) implements Part {
        @Override
        public void write(Columns rows, int row, ByteWriter out) {
            rows.write(column, row, out);
        }
    }

    /** The number of columns, with which an encoded row starts. */
    public record Width(int columns) implements Part {
        @Override
        public int column() {
            return -1;
        }

        @Override
        public void write(Columns rows, int row, ByteWriter out) {
            out.writeVarLong(columns);
        }
    }

    /** By the first {@code keyWidth} columns. */
    public static RowOrder byKey(int keyWidth) {
        return new RowOrder(IntStream.range(0, keyWidth)
                .<Part>mapToObj(column -> new Key(column, false, false))
                .toList());
    }

    public RowOrder then(Part part) {
        return new RowOrder(Stream.concat(parts.stream(), Stream.of(part)).toList());
    }

    /** And then by the first {@code width} columns, as one encoded row. */
    public RowOrder thenByRow(int width) {
        return thenByRow(width, width);
    }

    /** The same for rows that had only {@code firstWidth} columns when the first of them were stored. */
    public RowOrder thenByRow(int firstWidth, int width) {
        var all = new ArrayList<>(parts);
        all.add(new Width(firstWidth));
        for (int column = 0; column < width; column++) {
            all.add(new Exact(column));
        }
        return new RowOrder(all);
    }

    /** Replaces the buffer's contents with a row's position. */
    public void write(Columns rows, int row, ByteWriter out) {
        writeLeading(parts.size(), rows, row, out);
    }

    /** The same for the first so many parts, which are a prefix of the position. */
    public void writeLeading(int count, Columns rows, int row, ByteWriter out) {
        out.reset();
        for (int part = 0; part < count; part++) {
            parts.get(part).write(rows, row, out);
        }
    }

    public byte[] position(Columns rows, int row) {
        var out = new ByteWriter();
        write(rows, row, out);
        return out.toByteArray();
    }

    /** The first so many parts, over a batch that has one column for each. */
    RowOrder ofKeys(int width) {
        var own = new Part[width];
        for (int part = 0; part < width; part++) {
            own[part] = switch (parts.get(part)) {
                case Key key -> new Key(part, key.descending, key.nullsFirst);
                case Exact _ -> new Exact(part);
                case Width same -> same;
            };
        }
        return new RowOrder(List.of(own));
    }

    /** The column of each of the first so many parts, or null where a part has none. */
    Vector[] valuesOfParts(int width, WeightedBatch rows) {
        var columns = new Vector[width];
        for (int part = 0; part < width; part++) {
            Part each = parts.get(part);
            if (!(each instanceof Width)) {
                columns[part] = rows.size() == 0 ? Vectors.nulls(0) : rows.columns()[each.column()];
            }
        }
        return columns;
    }

    /** For rows in this order: each row at which the first {@code width} parts change, from 0 on, and then the number of rows. */
    public int[] keyStarts(int width, WeightedBatch rows) {
        if (width > 0
                && rows.size() > 1
                && parts.getFirst().column() >= 0
                && ValueOrder.differFromNeighbours(
                        rows.columns()[parts.getFirst().column()], rows.size())) {
            return Vectors.newAscending(rows.size() + 1);
        }
        var changes = new boolean[rows.size()];
        for (int part = 0; part < width && changes.length > 1; part++) {
            Part each = parts.get(part);
            if (each.column() >= 0) {
                ValueOrder.flagChanges(each, rows.columns()[each.column()], changes);
            }
        }
        var starts = new int[rows.size() + 1];
        int count = Math.min(1, rows.size());
        for (int row = 1; row < changes.length; row++) {
            starts[count] = row;
            count += changes[row] ? 1 : 0;
        }
        starts[count] = rows.size();
        return Arrays.copyOf(starts, count + 1);
    }

    /** Compares the first {@code width} parts of two rows, as when a key may go on from one batch into the next. */
    public int compare(int width, WeightedBatch left, int leftRow, WeightedBatch right, int rightRow) {
        int result = 0;
        for (int part = 0; part < width && result == 0; part++) {
            Part each = parts.get(part);
            if (!(each instanceof Width)) {
                result = ValueOrder.compare(
                        each, left.columns()[each.column()], leftRow, right.columns()[each.column()], rightRow);
            }
        }
        return result;
    }

    /** Sorts rows by their first {@code width} parts. The ranks have no gaps. */
    public Ranks rank(int width, WeightedBatch rows) {
        return RowSorter.rank(rows, width == parts.size() ? this : new RowOrder(List.copyOf(parts.subList(0, width))));
    }

    /** From ranks by the first {@code width} parts, which may have gaps, to ranks by all, which have none. */
    public Ranks refine(Ranks ranks, int width, WeightedBatch rows) {
        return RowSorter.refine(rows, this, ranks, width);
    }

    /** How many of its first parts are {@link Key}s. They are cheap to sort by. */
    public int leadingKeys() {
        int width = 0;
        while (width < parts.size() && parts.get(width) instanceof Key) {
            width++;
        }
        return width;
    }

    /** Those that a position is made of. */
    public BitSet columns() {
        return columns(parts.size());
    }

    /** Those of the first so many parts. */
    public BitSet columns(int width) {
        var columns = new BitSet();
        for (int part = 0; part < width; part++) {
            if (!(parts.get(part) instanceof Width)) {
                columns.set(parts.get(part).column());
            }
        }
        return columns;
    }

    public int compare(Columns rows, int row, byte[] bound, ByteWriter scratch) {
        return compare(rows, row, EncodedKeys.of(bound), 0, scratch);
    }

    /** Compares a row's position with a key, and gives 0 if it starts with it. It encodes only as much as that takes. */
    public int compare(Columns rows, int row, EncodedKeys keys, int key, ByteWriter scratch) {
        scratch.reset();
        byte[] bound = keys.bytes();
        int offset = keys.starts()[key];
        int length = keys.length(key);
        for (int part = 0, start = 0; start < length; part++, start = scratch.size()) {
            if (part == parts.size()) {
                return -1;
            }
            parts.get(part).write(rows, row, scratch);
            byte[] bytes = scratch.array();
            int end = Math.min(scratch.size(), length);
            int same = end - start < LONG_PART
                    ? 0
                    : Arrays.mismatch(bytes, start, end, bound, offset + start, offset + end);
            for (int at = same < 0 ? end : start + same; at < end; at++) {
                if (bytes[at] != bound[offset + at]) {
                    return Byte.compareUnsigned(bytes[at], bound[offset + at]);
                }
            }
        }
        return 0;
    }
}
