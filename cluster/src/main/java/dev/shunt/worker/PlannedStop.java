package dev.shunt.worker;

import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A node's wait between being told to stop and stopping. Stopping is always safe, so this only spares the other nodes' clients. */
final class PlannedStop {
    /** Kubernetes kills a process after 30 s, and systemd after 90. */
    private static final Duration LONGEST = Duration.ofSeconds(20);

    private static final Duration WITHOUT_A_COORDINATOR = Duration.ofSeconds(3);

    private final EventLoop loop;
    private final BooleanSupplier mostNodesAreUp;
    private final CompletableFuture<String> over = new CompletableFuture<>();
    private long probes;

    PlannedStop(EventLoop loop, BooleanSupplier mostNodesAreUp) {
        this.loop = loop;
        this.mostNodesAreUp = mostNodesAreUp;
        loop.schedule(LONGEST, () -> over.complete("it has waited for " + LONGEST.toSeconds() + " s"));
        expectProbe();
    }

    /** Completes with the reason why the wait is over. */
    CompletableFuture<String> over() {
        return over;
    }

    void follow(ToWorker.Probe probe, EpochStates epochs) {
        expectProbe();
        if (probe.mayStop() && epochs.has(probe.latest())) {
            over.complete("no other node can take its shards");
        } else if (probe.mayStop() && !epochs.hasAnyBefore(probe.latest())) {
            over.complete("it has no shard or read left to serve");
        }
    }

    private void expectProbe() {
        long seen = ++probes;
        loop.schedule(WITHOUT_A_COORDINATOR, () -> {
            if (probes == seen && mostNodesAreUp.getAsBoolean()) {
                // On busy cores a new coordinator can take seconds to begin.
                expectProbe();
            } else if (probes == seen) {
                over.complete("no coordinator is in touch");
            }
        });
    }
}
