package dev.shunt.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Starts no step of a backfill while an epoch is overdue. A low priority spares epochs only the cores. They also wait for the collector, the
 * network and the disk that backfills keep busy, and at each barrier for the node where that is worst.
 */
final class BackfillGate implements Executor {
    static final Duration OVERDUE_AFTER = Duration.ofMillis(800);

    /** An epoch that takes still longer is slow for reasons of its own. Backfills thus keep half the time at least. */
    static final Duration LONGEST_PAUSE = OVERDUE_AFTER;

    private final BiConsumer<Duration, Runnable> timer;
    private final Executor threads;
    private final List<Runnable> waiting = new ArrayList<>();
    private int pauses;

    BackfillGate(BiConsumer<Duration, Runnable> timer, Executor threads) {
        this.timer = timer;
        this.threads = threads;
    }

    /** For an epoch that begins now. */
    void watch(CompletableFuture<?> epoch) {
        timer.accept(OVERDUE_AFTER, () -> {
            if (!epoch.isDone()) {
                pause();
                CompletableFuture<?> over = epoch.handle((_, _) -> null);
                var _ = over.thenRun(this::resume);
                timer.accept(LONGEST_PAUSE, () -> over.complete(null));
            }
        });
    }

    @Override
    public void execute(Runnable step) {
        synchronized (this) {
            if (pauses > 0) {
                waiting.add(step);
                return;
            }
        }
        threads.execute(step);
    }

    private synchronized void pause() {
        pauses++;
    }

    private void resume() {
        List<Runnable> due;
        synchronized (this) {
            pauses--;
            due = List.copyOf(waiting);
            waiting.clear();
        }
        due.forEach(this::execute);
    }
}
