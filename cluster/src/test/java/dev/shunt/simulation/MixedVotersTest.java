package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.world.World;
import dev.shunt.testing.ReleasedBuild;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** This build coordinates through a storm in mid-upgrade, and a voter of a released build applies each entry too. */
class MixedVotersTest {
    private static final long SEEDS = Long.getLong("simulation.seeds", 2);

    @ParameterizedTest
    @EnumSource
    void theReleasesLedgerStaysEqual(ReleasedBuild release) {
        var runs = new ArrayList<LongFunction<World>>(List.of(
                RandomRun::of,
                seed -> RandomRun.of(seed, true),
                RandomRun::withLongLoads,
                RandomRun::withSlowNodes,
                RandomRun::withATeam,
                RandomRun::withHeavyWrites,
                RandomRun::withSeriesOfHeavyWrites,
                RandomRun::withSubscribers));
        if (release != ReleasedBuild.V0_5) {
            runs.add(RandomRun::withLoadRounds);
            runs.add(RandomRun::withTableChanges);
        }
        for (LongFunction<World> run : runs) {
            for (long seed = 1; seed <= SEEDS; seed++) {
                long own = seed;
                assertThat(RandomRun.beside(release, () -> run.apply(own)).counts())
                        .containsKey("log: elected");
            }
        }
    }
}
