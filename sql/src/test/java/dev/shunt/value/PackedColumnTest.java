package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.SampleTable;
import dev.shunt.value.vector.ColumnPacker;
import dev.shunt.value.vector.KeyOrder;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedColumnTest {
    private final Random random = new Random(1);

    @Test
    void integersOfEveryWidthAndStrideComeBack() {
        for (int bits = 1; bits <= Long.SIZE; bits++) {
            for (long stride : new long[] {1, 6, 1_000_000}) {
                int shift = Long.SIZE - bits;
                long base = random.nextLong();
                roundTrip(random.longs(1 + random.nextInt(100))
                        .mapToObj(value -> value % 11 == 0 ? null : base + stride * (value >> shift))
                        .toArray());
            }
        }
    }

    @Test
    void awkwardValuesComeBackAloneAndMixed() {
        List<Object[]> rows = SampleTable.rows(500);
        int width = SampleTable.names().size();
        for (int trial = 0; trial < 3000; trial++) {
            int column = random.nextInt(width);
            boolean mixed = trial % 5 == 0;
            roundTrip(random.ints(1 + random.nextInt(6), 0, rows.size())
                    .mapToObj(row -> rows.get(row)[mixed ? random.nextInt(width) : column])
                    .toArray());
        }
    }

    @Test
    void timestampsOfWholeSecondsTakeOnlyTheBitsOfTheirSeconds() {
        Object[] values = random.longs(1000, 0, 1 << 16)
                .mapToObj(second -> new Timestamp((1_700_000_000 + second) * 1_000_000))
                .toArray();

        assertThat(roundTrip(values)).isLessThan(2 * values.length + 50);
    }

    @Test
    void numericsOfSeveralScalesStayLongsAndKeepTheirScales() {
        Object[] values = {
            new BigDecimal("7"), null, new BigDecimal("1.50"), new BigDecimal("0"), new BigDecimal("-0.125")
        };

        assertThat(Vectors.of(values, values.length)).isInstanceOf(Vector.Decimals.class);
        roundTrip(values);
    }

    /** A column changes its kind from block to block, and one builder takes rows from them all. */
    @Test
    void anyRowsOfASeriesOfBlocksComeBack() {
        for (int trial = 0; trial < 1000; trial++) {
            ColumnPacker packer = ColumnPacker.ofSeries(1);
            var out = new ByteWriter();
            var pieces = new LinkedHashMap<Integer, Object[]>();
            for (int piece = 0; piece < 4; piece++) {
                int kind = trial % 3 == 0 ? random.nextInt(6) : trial / 3 % 6;
                Object[] values = Stream.generate(() -> value(kind))
                        .limit(1 + random.nextInt(80))
                        .toArray();
                pieces.put(out.size(), values);
                packer.load(new Vector[] {Vectors.of(values, values.length)}, values.length);
                packer.pack(0, values.length, out);
            }
            var builder = new VectorBuilder(4 * 80);
            var expected = new ArrayList<Object>();
            pieces.forEach((offset, values) -> {
                int[] rows = random.nextBoolean()
                        ? null
                        : random.ints(values.length, 0, values.length).toArray();
                int from = random.nextInt(values.length);
                if (random.nextInt(3) == 0) {
                    builder.add(Vectors.of(values, values.length), rows, from, values.length);
                } else {
                    new PackedColumns(out.array(), offset, new Object[][] {packer.commonValues(0)})
                            .copy(0, rows, from, values.length, builder);
                }
                IntStream.range(from, values.length)
                        .forEach(index -> expected.add(values[rows == null ? index : rows[index]]));
            });

            assertThat(IntStream.range(0, expected.size()).mapToObj(builder.build()::get))
                    .isEqualTo(expected);
        }
    }

    @Test
    void textsThatStayBytesAreOrderedWrittenAndPackedAsTheirStrings() {
        for (int trial = 0; trial < 300; trial++) {
            Object[] values = Stream.generate(this::awkwardText).limit(200).toArray();
            for (int row = 0; row < 48; row++) {
                values[row] = "distinct " + row;
            }
            var block = new PackedColumns(PackedColumns.pack(List.of(Vectors.of(values, 200)), 200));
            int size = 1 + random.nextInt(200);
            int[] rows = random.ints(size, random.nextInt(200), 200).toArray();
            Vector texts = Vectors.trimmed(block.select(0, null, 200).select(rows, size), size);
            Vector strings = Vectors.of(values, 200).select(rows, size);
            Vector repacked = new PackedColumns(PackedColumns.pack(List.of(texts), size)).select(0, null, size);

            assertThat(texts).isInstanceOf(Utf8Vector.class);
            for (Vector same : List.of(texts, repacked, Vectors.decoded(texts, size), Vectors.distinct(texts, size))) {
                assertThat(bothEncodings(same, size)).isEqualTo(bothEncodings(strings, size));
            }
            for (int row = 0; row < size; row++) {
                int other = random.nextInt(size);
                int order = Integer.signum(KeyOrder.compare(strings, row, strings, other));
                assertThat(Integer.signum(KeyOrder.compare(texts, row, texts, other)))
                        .isEqualTo(order);
                assertThat(Integer.signum(block.compare(0, rows[row], texts, other)))
                        .isEqualTo(order);
                assertThat(Vectors.areAlike(texts, row, texts, other)).isEqualTo(order == 0);
            }
        }
    }

    private String awkwardText() {
        var text = new StringBuilder("a".repeat(random.nextInt(3) * random.nextInt(3) * 33));
        random.ints(random.nextInt(4), 0, 7)
                .forEach(letter -> text.appendCodePoint(new int[] {0, 1, 2, 'a', 0xE9, 0xFFFD, 0x1F600}[letter]));
        return random.nextInt(10) == 0 ? null : text + "b".repeat(8 * random.nextInt(2));
    }

    private static byte[] bothEncodings(Vector vector, int size) {
        var out = new ByteWriter();
        for (int row = 0; row < size; row++) {
            int start = out.size();
            vector.writeKey(row, out);
            assertThat(KeyCodec.read(new ByteReader(out.array(), start))).isEqualTo(vector.get(row));
            vector.write(row, out);
        }
        return out.toByteArray();
    }

    private Object value(int kind) {
        return switch (random.nextInt(20) == 0 ? 0 : kind) {
            case 0 -> null;
            case 1 -> "status " + random.nextInt(4);
            case 2 ->
                (random.nextBoolean() ? "é" : "e").repeat(random.nextInt(random.nextInt(100) == 0 ? 2000 : 80))
                        + random.nextInt();
            case 3 -> BigDecimal.valueOf(random.nextInt(-500, 500), random.nextInt(4));
            case 4 -> BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(30));
            default -> random.nextLong(9);
        };
    }

    /** Returns the packed size. */
    private static int roundTrip(Object[] values) {
        var encoded = new ByteWriter();
        Arrays.stream(values).forEach(value -> RowCodec.write(encoded, value));
        var in = new ByteReader(encoded.toByteArray());
        var builder = new VectorBuilder(values.length);
        while (in.hasRemaining()) {
            builder.read(in);
        }
        byte[] bytes = PackedColumns.pack(List.of(builder.build()), values.length);
        var column = new PackedColumns(bytes);
        Vector all = column.select(0, IntStream.range(0, values.length).toArray(), values.length);
        var rewritten = new ByteWriter();
        var keys = new ByteWriter();
        for (int row = 0; row < values.length; row++) {
            assertThat(column.get(0, row)).isEqualTo(values[row]);
            assertThat(all.get(row)).isEqualTo(values[row]);
            column.write(0, row, rewritten);
            column.writeKey(0, row, keys);
        }

        assertThat(rewritten.toByteArray()).isEqualTo(encoded.toByteArray());
        assertThat(keys.toByteArray()).isEqualTo(KeyCodec.encode(values));
        return bytes.length;
    }
}
