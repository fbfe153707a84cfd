package dev.shunt.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.SimulatedThread;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node on a machine that is short of processors, in virtual time. */
class CanariesTest {
    private static final Duration ARITHMETIC = ofMillis(300);
    private static final List<NodeId> NODES = List.of(new NodeId(0), new NodeId(1), new NodeId(2));

    private final World world = new World(1);
    private final NodeProcess process = new NodeProcess(world, NODES.getFirst(), 1);
    private final SimulatedThread others = process.newThread();
    private final Canaries canaries = new Canaries(process.newThread(), new BusyMachine(), new Links(), () -> NODES);
    private Duration connectedAt = Duration.ZERO;
    private Duration roundTrip = ofMillis(10);

    @Test
    void theTimeToConnectIsNotTakenForARoundTrip() {
        connectedAt = ofSeconds(5);
        canaries.start();

        assertThat(peakOver(ofSeconds(15)).networkMicros()).isEqualTo(10_000);
    }

    @Test
    void aLinkThatIsSlowFromTheStartShows() {
        connectedAt = ofSeconds(1);
        roundTrip = ofMillis(800);
        canaries.start();

        assertThat(peakOver(ofSeconds(5)).networkMicros()).isEqualTo(800_000);
    }

    /** The arithmetic takes so long here that most pauses begin in the middle of it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400})
    void onePauseDoesNotMakeTheProcessorSeemSlow(int afterMillis) {
        canaries.start();
        world.runFor(ofSeconds(5).plusMillis(afterMillis));

        process.pause();
        world.runFor(ofSeconds(15));
        process.resume();

        assertThat(peakOver(ofSeconds(10)).processorMicros()).isEqualTo(300_000);
    }

    private Latencies peakOver(Duration time) {
        Latencies peak = Latencies.NONE;
        for (long step = 0; step < time.dividedBy(ofMillis(100)); step++) {
            world.runFor(ofMillis(100));
            peak = peak.max(canaries.read(Optional.empty()));
        }
        return peak;
    }

    private <T> CompletableFuture<T> after(Duration time) {
        var done = new CompletableFuture<T>();
        others.schedule(time, () -> done.complete(null));
        return done;
    }

    private final class BusyMachine implements Hardware {
        @Override
        public CompletableFuture<?> compute() {
            return after(ARITHMETIC);
        }

        @Override
        public CompletableFuture<?> flush(int bytes) {
            return after(ofMillis(15));
        }

        @Override
        public Duration collectionTime() {
            return Duration.ZERO;
        }

        @Override
        public Optional<ProcessorTimes> processorTimes() {
            return Optional.empty();
        }
    }

    private final class Links implements Transport {
        @Override
        public NodeId self() {
            return process.node();
        }

        @Override
        public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
            return after(Collections.max(List.of(connectedAt.minus(world.now()), Duration.ZERO))
                    .plus(roundTrip));
        }

        @Override
        public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {}

        @Override
        public Set<NodeId> silentPeers() {
            return Set.of();
        }

        @Override
        public long brokenConnections(NodeId peer) {
            return 0;
        }
    }
}
