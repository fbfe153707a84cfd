package dev.shunt.estimate.sample;

import dev.shunt.expression.Expression;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import dev.shunt.value.vector.ColumnPacker;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Finds what a row takes in a run's file, by packing some sampled rows as a block. */
public final class PackedSize {
    private static final int ROWS_OF_A_BLOCK = 128;

    /** For each row: a key's bits in the Bloom filter, and its part of a block's entry in the index. */
    private static final double FILTER_BYTES = 1.25;

    private static final double INDEX_BYTES = 0.3;

    private PackedSize() {}

    /**
     * @param rows how many are stored in all, with {@code keys} keys, sorted by the first column on each of so many {@code shards}
     * @param sharesPrefix whether a column's texts are stored without the start that the sampled ones share
     */
    public static double ofRow(
            Sample sample,
            List<Expression> stored,
            Predicate<Expression> sharesPrefix,
            double rows,
            double keys,
            int shards) {
        return ofRow(
                sample.thinnedTo(ROWS_OF_A_BLOCK).select(stored).rows(),
                column -> sharesPrefix.test(stored.get(column)),
                Math.min(1, keys / Math.max(1, rows)),
                rows / shards / ROWS_OF_A_BLOCK);
    }

    /** With all its columns, if each text shares what the sampled ones do. */
    public static double ofWholeRow(Sample sample) {
        return ofRow(sample.thinnedTo(ROWS_OF_A_BLOCK).rows(), _ -> true, 1, 1);
    }

    private static double ofRow(List<Sample.Row> some, IntPredicate sharesPrefix, double keysPerRow, double blocks) {
        if (some.isEmpty()) {
            return 0;
        }
        var columns = new Vector[some.getFirst().values().length];
        Arrays.setAll(
                columns,
                column ->
                        vectorOf(some.stream().map(row -> row.values()[column]).toArray(), sharesPrefix.test(column)));
        var packed = new ByteWriter();
        ColumnPacker packer = ColumnPacker.ofSeries(columns.length);
        packer.load(columns, some.size());
        packer.pack(0, some.size(), packed);
        double bytes = (double) packed.size() / some.size() + INDEX_BYTES + FILTER_BYTES * keysPerRow;
        for (int column = 0; column < columns.length; column++) {
            // A run keeps its first values apart, in the hope that they repeat.
            Object[] common = packer.commonValues(column);
            bytes += common != null && 2 * common.length > some.size()
                    ? (double) RowCodec.encode(common).length / some.size()
                    : 0;
        }
        return columns.length > 0 && columns[0] instanceof Vector.Longs first
                ? bytes - bitsSavedBySorting(first, some.size(), blocks) / Byte.SIZE
                : bytes;
    }

    /** A scan decodes texts that repeat much. */
    private static Vector vectorOf(Object[] values, boolean sharesPrefix) {
        if (!sharesPrefix
                || 2
                                * Arrays.stream(values)
                                        .filter(String.class::isInstance)
                                        .distinct()
                                        .count()
                        <= Arrays.stream(values).filter(Objects::nonNull).count()) {
            return Vectors.of(values, values.length);
        }
        var texts = new VectorBuilder(values.length);
        texts.expect(new Utf8Vector(new byte[0], new long[0]));
        Arrays.stream(values).forEach(texts::add);
        return texts.build();
    }

    /** A block's integers take the bits of their range, and each real block has only a part of the first column's. */
    private static double bitsSavedBySorting(Vector.Longs column, int size, double blocks) {
        LongSummaryStatistics values = Arrays.stream(column.values(), 0, size).summaryStatistics();
        return Math.log(Math.clamp(blocks, 1, Math.max(1, (double) values.getMax() - values.getMin()))) / Math.log(2);
    }
}
