package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.Promote;
import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Answers requests to promote a hold that was freed. The promotion is logged, and goes on without its client. One that fails leaves
 * the hold freed again, so the requests that waited for it are remembered: they are refused, and only a new one starts another build.
 */
final class FreedHolds {
    /** A client that waits asks again twice a second. */
    private static final Duration GONE_AFTER = Duration.ofSeconds(10);

    private final LeaderTerm term;
    private final RequestFence fence;
    private final LongFunction<CompletableFuture<MigrationReport>> watch;
    private final Map<Promote, Duration> lastAskedAt = new HashMap<>();

    FreedHolds(LeaderTerm term, RequestFence fence, LongFunction<CompletableFuture<MigrationReport>> watch) {
        this.term = term;
        this.fence = fence;
        this.watch = watch;
    }

    /** Empty unless the hold is freed, or is being built again for its promotion. */
    Optional<CompletableFuture<ApplyReply>> promote(Promote request) {
        Journal journal = term.state().journal();
        lastAskedAt.values().removeIf(at -> term.loop().since(at).compareTo(GONE_AFTER) > 0);
        if (journal.isBeingPromoted(request.migration())) {
            return Optional.of(follow(request));
        }
        return journal.running(request.migration())
                .flatMap(RunningMigration::freedBecause)
                .map(why -> lastAskedAt.remove(request) == null ? begin(request) : refuse(request, why));
    }

    private CompletableFuture<ApplyReply> begin(Promote request) {
        if (!request.after().map(fence::admits).orElse(true)) {
            return CompletableFuture.completedFuture(fence.askAgain());
        }
        return term.append(new Step.RefillHold(request.migration(), term.loop().wallMillis()))
                .thenComposeAsync(_ -> follow(request), term.loop());
    }

    private CompletableFuture<ApplyReply> follow(Promote request) {
        if (lastAskedAt.put(request, term.loop().now()) == null) {
            // So that the next command's request differs from this one.
            fence.voidAllSent();
        }
        return watch.apply(request.migration()).thenApply(ApplyReply::of);
    }

    private static CompletableFuture<ApplyReply> refuse(Promote request, String why) {
        return CompletableFuture.completedFuture(ApplyReply.refused(
                new Problem(Problem.Kind.REFUSED, "Migration " + request.migration() + " stays held, as " + why)));
    }
}
