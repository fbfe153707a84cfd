package dev.shunt.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.ClusterTime;
import dev.shunt.loop.EventLoop;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedClockTest {
    private static final long DAY = 86_400_000;
    private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

    private Duration elapsed = Duration.ZERO;
    private long ownError;

    @ParameterizedTest
    @ValueSource(longs = {DAY, -DAY})
    void oneOfThreeClocksNeverMovesTheTime(long error) {
        AgreedClock clock = clockOf(3);
        run(clock, 1, 0, 0, 0);

        run(clock, 60, error, 0, 0);
        assertThat(clock.time()).contains(time(0, true));
        run(clock, 60, 0, error, 0);
        assertThat(clock.time()).contains(time(0, true));
        assertThat(clock.doubt()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY, -DAY})
    void norDoesItWhileAnotherNodeIsDown(long error) {
        AgreedClock clock = clockOf(3);
        run(clock, 1, 0, 0);

        run(clock, 60, error, 0);

        assertThat(clock.time()).contains(time(0, false));
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY, -DAY})
    void aNewCoordinatorDoesNotTrustItsOwnClock(long error) {
        ownError = error;
        AgreedClock clock = clockOf(3);
        assertThat(clock.time()).isEmpty();

        run(clock, 2, error, 0);
        assertThat(clock.time()).contains(time(0, false));
        assertThat(clock.doubt()).get().asString().contains("disagree");

        run(clock, 1, error, 0, 0);
        assertThat(clock.time()).contains(time(0, true));
        assertThat(clock.doubt()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY, -DAY})
    void aSoleNodeFollowsOnlyAJumpThatLasts(long error) {
        AgreedClock clock = clockOf(1);
        run(clock, 1, 0);

        run(clock, 9, error);
        assertThat(clock.time()).contains(time(0, false));
        assertThat(clock.doubt()).get().asString().contains("jumped");
        run(clock, 1, 0);
        assertThat(clock.doubt()).isEmpty();

        run(clock, 15, error);
        assertThat(clock.time()).contains(time(error, true));
    }

    private AgreedClock clockOf(int nodes) {
        ClusterShape shape = new ClusterShape(
                IntStream.range(0, nodes)
                        .mapToObj(node -> new Peer(new NodeId(node), "host", "127.0.0.1", node))
                        .toList(),
                1);
        return new AgreedClock(new Clocks(), () -> shape, START.toEpochMilli());
    }

    /** Takes the error of each clock that is heard, in milliseconds. The first is the coordinator's. */
    private void run(AgreedClock clock, int seconds, long... errors) {
        ownError = errors[0];
        for (int second = 0; second < seconds; second++) {
            elapsed = elapsed.plusSeconds(1);
            for (int node = 1; node < errors.length; node++) {
                clock.heard(new NodeId(node), wrongBy(errors[node]).toEpochMilli(), elapsed);
            }
            clock.review();
        }
    }

    private ClusterTime time(long error, boolean isConfirmed) {
        return new ClusterTime(wrongBy(error), isConfirmed);
    }

    private Instant wrongBy(long error) {
        return START.plus(elapsed).plusMillis(error);
    }

    private final class Clocks implements EventLoop {
        @Override
        public Duration now() {
            return elapsed;
        }

        @Override
        public long wallMillis() {
            return wrongBy(ownError).toEpochMilli();
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long processorNanos() {
            return 0;
        }

        @Override
        public int cores() {
            return 1;
        }
    }
}
