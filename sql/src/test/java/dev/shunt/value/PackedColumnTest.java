package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.SampleTable;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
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
