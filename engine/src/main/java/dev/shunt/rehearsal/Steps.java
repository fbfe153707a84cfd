package dev.shunt.rehearsal;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How much a rehearsal may do while somebody waits for it. A step is one column of a store or a view in one run, or about a third of a
 * millisecond. So a busy machine takes longer, but compares the same views. Safe from any thread.
 */
final class Steps {
    private final long most;
    private final CompletableFuture<Void> built;
    private final AtomicLong taken = new AtomicLong();

    /** @param built until this is completed nobody waits, and further steps are free */
    Steps(long most, CompletableFuture<Void> built) {
        this.most = most;
        this.built = built;
    }

    static Steps unlimited() {
        return new Steps(Long.MAX_VALUE, CompletableFuture.completedFuture(null));
    }

    void take(long steps) {
        taken.addAndGet(steps);
    }

    /** Whether another run, or another draw of a search, may begin. */
    boolean areLeft() {
        return !built.isDone() || taken.get() < most;
    }

    CompletableFuture<Void> built() {
        return built;
    }
}
