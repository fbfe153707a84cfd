package dev.shunt.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
    @Test
    void keysWhoseHighBitsAreInOrderAreSortedStably() {
        for (int seed = 0; seed < 640; seed++) {
            var random = new Random(seed);
            long low = (1L << seed % Long.SIZE) - 1;
            int shift = random.nextInt(Long.SIZE);
            long[] given = random.longs(1 + random.nextInt(3_000))
                    .map(key -> key >> shift)
                    .sorted()
                    .map(key -> key & ~low | random.nextLong() & low)
                    .toArray();
            if (seed % 5 == 0) {
                given[random.nextInt(given.length)] = random.nextLong();
            }
            long[] keys = given.clone();
            int[] indexes = IntStream.range(0, keys.length).toArray();

            new RadixSort(keys, indexes).sort(0, keys.length);

            assertThat(indexes)
                    .as("seed " + seed)
                    .isEqualTo(IntStream.range(0, keys.length)
                            .boxed()
                            .sorted(Comparator.comparingLong(index -> given[index]))
                            .mapToInt(index -> index)
                            .toArray());
            assertThat(keys).isEqualTo(Arrays.stream(given).sorted().toArray());
        }
    }
}
