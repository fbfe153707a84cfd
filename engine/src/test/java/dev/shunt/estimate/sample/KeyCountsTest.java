package dev.shunt.estimate.sample;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyCountsTest {
    @Test
    void keysThatCameTwiceByChanceDoNotLowerTheCount() {
        for (int seed = 0; seed < 20; seed++) {
            assertThat(distinct(seed, random -> new Object[] {random.nextLong(4_000), random.nextLong(300)}))
                    .isBetween(600_000.0, 2_400_000.0);
        }
    }

    @Test
    void columnsThatGoTogetherAreNotMultiplied() {
        double keys = distinct(1, random -> {
            long key = random.nextLong(10_000);
            return new Object[] {key, key % 100};
        });
        assertThat(keys).isBetween(5_000.0, 20_000.0);
    }

    private static double distinct(int seed, Function<Random, Object[]> draw) {
        var random = new Random(seed);
        List<Sample.Row> rows = IntStream.range(0, 1_000)
                .mapToObj(run -> new Sample.Row(draw.apply(random), 10_000, run))
                .toList();
        return new KeyCounts(new Sample(rows), List.of(0, 1)).distinct();
    }
}
