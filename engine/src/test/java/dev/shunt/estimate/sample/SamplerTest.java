package dev.shunt.estimate.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.value.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SamplerTest {
    private static final int SPACE = 1;
    private static final int ROWS = 60_000;
    private static final int SHARDS = 12;

    @Test
    void givesASmallSpaceWhole() {
        List<EntryRun> runs = Sampler.sample(filled(90, row -> new Object[] {row}), SPACE, 100, 1);
        assertThat(runs).singleElement().satisfies(run -> {
            assertThat(run.keys()).hasSize(90);
            assertThat(run.weight()).isEqualTo(1);
        });
    }

    @Test
    void stopsAtItsAllowanceOfLongEntries() {
        StateSnapshot longKeys = filled(90, row -> new Object[] {row, "x".repeat(100_000)});
        StateSnapshot shortKeys = filled(ROWS, row -> new Object[] {row});

        assertThatThrownBy(() -> new SampleAllowance(1 << 20).call(() -> Sampler.sample(longKeys, SPACE, 100, 1)))
                .hasMessageContaining("too long to be sampled");
        assertThat(new SampleAllowance(0).call(() -> Sampler.sample(shortKeys, SPACE, 100, 1)))
                .isNotEmpty();
    }

    @Test
    void findsTheSizeWhateverTheKeysAreLike() {
        var random = new Random(1);
        Map<String, LongFunction<Object[]>> shapes = Map.of(
                "serial", row -> new Object[] {row},
                "scattered", _ -> new Object[] {random.nextLong()},
                "two far ranges", row -> new Object[] {row % 10 == 0 ? row : row + (1L << 50)},
                "text with a long prefix", row -> new Object[] {"https://example.org/customers/" + row},
                "one hot prefix", row -> new Object[] {row % 2 == 0 ? 7 : row % 1000, row},
                "squares", row -> new Object[] {row * row});
        new TreeMap<>(shapes).forEach((shape, key) -> {
            StateSnapshot state = filled(ROWS, key);
            List<EntryRun> runs = IntStream.range(0, SHARDS)
                    .mapToObj(seed -> Sampler.sample(state, SPACE, 100, seed))
                    .flatMap(List::stream)
                    .toList();
            assertThat(runs.stream().mapToDouble(SamplerTest::entries).sum() / SHARDS)
                    .as(shape)
                    .isCloseTo(ROWS, withinPercentage(25));
            assertThat(runs.stream().mapToInt(run -> run.keys().size()).sum() / SHARDS)
                    .as(shape)
                    .isLessThan(500);
        });
    }

    @Test
    void drawsFromTheWholeRangeOfKeys() {
        byte[] lastTenth = KeyCodec.encode(new Object[] {ROWS * 9L / 10});
        double late = Sampler.sample(filled(ROWS, row -> new Object[] {row}), SPACE, 1_000, 1).stream()
                .filter(run -> Arrays.compareUnsigned(run.keys().getFirst(), lastTenth) >= 0)
                .mapToDouble(SamplerTest::entries)
                .sum();
        assertThat(late).isCloseTo(ROWS / 10.0, withinPercentage(25));
    }

    @Test
    void takesAKeyThatManyOthersBeginWith() {
        StateSnapshot state = filled(1_000, row -> row == 0 ? new Object[] {7L} : new Object[] {7L, row});

        assertThat(Sampler.sample(state, SPACE, 100, 1).stream()
                        .mapToDouble(SamplerTest::entries)
                        .sum())
                .isCloseTo(1_000, withinPercentage(50));
    }

    private static double entries(EntryRun run) {
        return run.weight() * run.keys().size();
    }

    private static StateSnapshot filled(int rows, LongFunction<Object[]> key) {
        var state = new MemoryState();
        state.create(SPACE);
        LongStream.range(0, rows).forEach(row -> state.put(SPACE, KeyCodec.encode(key.apply(row)), new byte[0]));
        return state.seal();
    }
}
