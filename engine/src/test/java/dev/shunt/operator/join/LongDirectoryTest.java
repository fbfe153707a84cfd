package dev.shunt.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongDirectoryTest {
    @Test
    void findsTheFirstRowOfDenseSparseAndClusteredKeys() {
        for (int seed = 0; seed < 640; seed++) {
            var random = new Random(seed);
            int shift = seed % Long.SIZE;
            int outliers = seed % 3 == 0 ? 50 : Integer.MAX_VALUE;
            long[] keys = LongStream.generate(() -> random.nextLong() >> (random.nextInt(outliers) == 0 ? 0 : shift))
                    .limit(1 + random.nextInt(seed % 5 == 0 ? 20_000 : 100))
                    .flatMap(key -> LongStream.range(0, key % 7 == 0 ? 30 : 1).map(more -> key + more))
                    .sorted()
                    .toArray();
            var firstRows = new HashMap<Long, Integer>();
            for (int row = 0; row < keys.length; row++) {
                firstRows.putIfAbsent(keys[row], row);
            }
            long[] wanted = random.ints(1000, 0, keys.length)
                    .mapToLong(row -> keys[row] + random.nextInt(3) - 1)
                    .toArray();
            int[] expected = Arrays.stream(wanted)
                    .mapToInt(key -> firstRows.getOrDefault(key, -1))
                    .toArray();
            var nulls = new boolean[wanted.length];
            nulls[0] = true;
            expected[0] = -1;
            assertThat(LongDirectory.of(keys, keys.length)
                            .find(new Vector.Longs(LongForm.INTEGER, wanted, nulls), wanted.length))
                    .as("seed " + seed)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -700, 0, Long.MAX_VALUE - 999})
    void keysThatLieCloseTogetherAreFoundInABitmap(long first) {
        var random = new Random(first);
        long[] keys = LongStream.range(0, 1000)
                .filter(offset -> offset % 999 == 0 || offset / 100 == 4 || (offset < 600 && random.nextInt(9) == 0))
                .map(offset -> first + offset)
                .toArray();
        long[] wanted = LongStream.concat(
                        LongStream.range(-99, 1099).map(offset -> first + offset),
                        LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, first + (1L << 37)))
                .toArray();

        LongDirectory directory = LongDirectory.of(keys, keys.length);

        assertThat(directory).isInstanceOf(BitmapDirectory.class);
        assertThat(directory.find(new Vector.Longs(LongForm.INTEGER, wanted, null), wanted.length))
                .isEqualTo(Arrays.stream(wanted)
                        .mapToInt(key -> Math.max(-1, Arrays.binarySearch(keys, key)))
                        .toArray());
    }

    @Test
    void theIdsOfOneShardIn160TakeUnderFourBytesEach() {
        var random = new Random(1);
        long[] keys = LongStream.range(0, 16_000_000)
                .filter(_ -> random.nextInt(160) == 0)
                .toArray();
        assertThat(LongDirectory.of(keys, keys.length).heapBytes()).isLessThan(4L * keys.length);
    }
}
