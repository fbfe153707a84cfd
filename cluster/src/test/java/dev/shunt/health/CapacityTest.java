package dev.shunt.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunt.health.ProcessorTimes.Cores;
import dev.shunt.topology.NodeId;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityTest {
    private static final Capacity USUAL =
            measure(30, new Cores("usual", 4, 4), 2_000, 2_000, 0, 10).orElseThrow();

    /** Times are in milliseconds for each second, over all cores. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a hot key keeps it busy, 4, 4, 4000, 4000, 0, 10, 1",
        "half its time is stolen, 4, 4, 2000, 2000, 2000, 10, 0.35",
        "the same when it has little to do, 4, 4, 200, 200, 200, 10, 0.35",
        "another program takes a core, 4, 4, 3000, 2000, 0, 10, 0.75",
        "another program takes all that is left, 4, 4, 4000, 200, 0, 10, 0.5",
        "its cores are slower, 4, 4, 2000, 2000, 0, 20, 0.5",
        "it has more cores, 8, 8, 2000, 2000, 0, 10, 2",
        "its container has a quota, 64, 2, 30000, 2000, 0, 10, 0.5"
    })
    void speed(String name, int count, int quota, int busy, int own, int stolen, int arithmetic, double expected) {
        Capacity capacity = measure(30, new Cores(name, count, quota), busy, own, stolen, arithmetic)
                .orElseThrow();

        assertThat(ratio(capacity, USUAL)).isCloseTo(expected, within(0.01));
    }

    @Test
    void nodesOnTheSameCoresAreEquallyFastWhateverEachMeasures() {
        Capacity unlucky = measure(30, USUAL.cores(), 2_500, 100, 1_500, 25).orElseThrow();

        assertThat(ratio(unlucky, USUAL)).isEqualTo(1);
    }

    @Test
    void thereIsNoFigureAtFirstOrIfTheTotalsStandStill() {
        assertThat(measure(5, USUAL.cores(), 2_000, 2_000, 0, 10)).isEmpty();
        assertThat(measure(30, USUAL.cores(), 0, 2_000, 0, 10)).isEmpty();
    }

    private static double ratio(Capacity first, Capacity second) {
        SortedMap<NodeId, Double> speeds = Capacity.speeds(Map.of(new NodeId(0), first, new NodeId(1), second));
        return speeds.firstEntry().getValue() / speeds.lastEntry().getValue();
    }

    private static Optional<Capacity> measure(int seconds, Cores cores, int busy, int own, int stolen, int arithmetic) {
        var gauge = new CapacityGauge();
        for (long at = 0; at < seconds; at++) {
            gauge.add(
                    new ProcessorTimes(
                            cores,
                            ofMillis(at * busy),
                            ofMillis(at * own),
                            ofMillis(at * stolen),
                            ofMillis(arithmetic)),
                    ofSeconds(at));
        }
        return gauge.read();
    }
}
