package dev.shunt.worker;

import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.KeyCount;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Holds the finished counts of an unfinished estimate, so that the next coordinator can go on from them. */
final class KeptCounts {
    /** For those whose estimate nobody has taken up again. */
    private static final Duration KEPT_FOR = Duration.ofMinutes(5);

    private final EventLoop loop;
    private final Map<KeyScan, KeyCount> counts = new ConcurrentHashMap<>();
    private volatile Duration lastKeptAt = Duration.ZERO;

    KeptCounts(EventLoop loop) {
        this.loop = loop;
    }

    void serve(Transport transport) {
        transport.serve(ToWorker.KEEP_COUNT, (_, count) -> {
            keep(count);
            return CompletableFuture.completedFuture(null);
        });
        transport.serve(
                ToWorker.RECALL_COUNTS,
                (_, wanted) -> CompletableFuture.completedFuture(new ToWorker.KeyCounts(wanted.scans().stream()
                        .map(counts::get)
                        .filter(Objects::nonNull)
                        .toList())));
        transport.serve(ToWorker.FORGET_COUNTS, (_, used) -> {
            used.scans().forEach(counts::remove);
            return CompletableFuture.completedFuture(null);
        });
    }

    private void keep(KeyCount count) {
        lastKeptAt = loop.now();
        counts.put(count.scan(), count);
        loop.schedule(KEPT_FOR, () -> {
            if (loop.since(lastKeptAt).compareTo(KEPT_FOR) >= 0) {
                counts.clear();
            }
        });
    }
}
