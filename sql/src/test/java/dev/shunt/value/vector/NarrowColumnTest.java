package dev.shunt.value.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NarrowColumnTest {
    private static final int KINDS = 8;

    @Test
    void givesEveryValueBackExactly() {
        for (int seed = 0; seed < 2000; seed++) {
            var random = new Random(new Random(seed).nextLong());
            var column = new NarrowColumn(random.nextInt(200));
            var all = new ArrayList<>();
            int usual = random.nextInt(KINDS);
            for (int piece = 1 + random.nextInt(6); piece > 0; piece--) {
                int kind = random.nextInt(4) == 0 ? random.nextInt(KINDS) : usual;
                int shift = random.nextInt(Long.SIZE);
                var values = new Object[1 + random.nextInt(70)];
                Arrays.setAll(values, _ -> value(kind, shift, random));
                all.addAll(Arrays.asList(values));
                column.add(asStored(values), values.length);
            }
            column.finish();
            if (seed % 2 == 1) {
                var other = new NarrowColumn(0);
                other.add(asStored(random.longs(all.size()).boxed().toArray()), all.size());
                other.finish();
                NarrowColumn.interleave(seed % 4 == 1 ? List.of(other, column) : List.of(column, other));
            }
            int[] rows = random.ints(100, 0, all.size()).toArray();
            Vector found = column.select(rows, rows.length);
            assertThat(IntStream.range(0, rows.length).mapToObj(found::get).toList())
                    .as("seed " + seed)
                    .isEqualTo(Arrays.stream(rows).mapToObj(all::get).toList());
        }
    }

    @Test
    void numbersThatLieCloseTogetherTakeAByte() {
        var column = new NarrowColumn(1000);
        column.add(
                asStored(IntStream.range(0, 1000)
                        .mapToObj(row -> 5_000_000_000L + row % 100)
                        .toArray()),
                1000);
        assertThat(column.heapBytes()).isBetween(1000L, 1100L);
    }

    private static Vector asStored(Object[] values) {
        return new PackedColumns(PackedColumns.pack(List.of(Vectors.of(values, values.length)), values.length))
                .select(0, null, values.length);
    }

    private static Object value(int kind, int shift, Random random) {
        long number = random.nextLong() >> shift;
        return switch (kind) {
            case 0 -> number;
            case 1 -> random.nextInt(3) == 0 ? null : number;
            case 2 -> BigDecimal.valueOf(number, 2);
            case 3 -> random.nextInt(5) == 0 ? null : BigDecimal.valueOf(number % 1000, random.nextInt(3));
            case 4 -> random.nextInt(5) == 0 ? null : "status " + random.nextInt(3);
            case 5 -> "name " + number;
            case 6 -> true;
            default -> null;
        };
    }
}
