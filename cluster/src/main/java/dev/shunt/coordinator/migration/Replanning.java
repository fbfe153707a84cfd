package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Semantics;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After {@link Semantics} that planned otherwise, plans the whole live text again, by applying it as a person would. Views with stores
 * have been set aside and built again by then, so this is for those that are computed on read. They stay readable meanwhile.
 * The same gives back the tables that a conversion has left unreadable.
 */
public final class Replanning {
    private static final Logger LOG = LoggerFactory.getLogger(Replanning.class);
    private static final String TOKEN_PREFIX = SetAsideRebuilds.TOKEN_PREFIX + "outdated-";
    private static final Duration PAUSE = Duration.ofSeconds(10);

    /** A version's own text is planned again only under a full refresh. Nothing was edited, so nothing is refreshed for that. */
    private static final PlanOptions OPTIONS = new PlanOptions(true, false, false, Optional.empty());

    private final LeaderTerm term;
    private final SemanticsKeeper semantics;
    private final Function<ApplyRequest, CompletableFuture<ApplyReply>> apply;
    private Optional<String> lastToken = Optional.empty();
    private Duration triedAt = Duration.ZERO;
    private boolean busy;

    /** The newest migration that may have been planned under the old semantics. Once each has ended, the text is planned again. */
    private OptionalLong lastInherited = OptionalLong.empty();

    private long inheritedAtLastTry;
    private boolean awaitsInherited;

    public Replanning(
            LeaderTerm term, SemanticsKeeper semantics, Function<ApplyRequest, CompletableFuture<ApplyReply>> apply) {
        this.term = term;
        this.semantics = semantics;
        this.apply = apply;
    }

    public void review(boolean serving) {
        Journal journal = term.state().journal();
        if (busy || !serving || !isOutdated(journal)) {
            return;
        }
        lastInherited = OptionalLong.of(lastInherited.orElseGet(journal::lastMigration));
        if (awaitsInherited && countInherited(journal) == inheritedAtLastTry) {
            return;
        }
        awaitsInherited = false;
        if (hasGoneThrough(journal)) {
            finish();
        } else if (isDue(journal)) {
            begin(journal);
        }
    }

    private long countInherited(Journal journal) {
        return journal.running().stream()
                .filter(running -> running.migration().id() <= lastInherited.orElseThrow())
                .count();
    }

    private boolean isOutdated(Journal journal) {
        return term.ledger()
                        .semantics()
                        .filter(Step.AdoptSemantics::inheritsPlans)
                        .isPresent()
                || !journal.live().unreadableTables().isEmpty();
    }

    private boolean hasGoneThrough(Journal journal) {
        return journal.history().entries().stream()
                .anyMatch(ended -> lastToken.equals(Optional.of(ended.token()))
                        && ended.report().phase() == Phase.DONE);
    }

    private boolean isDue(Journal journal) {
        return (lastToken.isEmpty() || term.loop().since(triedAt).compareTo(PAUSE) >= 0)
                && !semantics.isDisputed()
                && term.ledger().setAside().withViewsIn(journal.live()).stream().noneMatch(SetAside::isCatchingUp)
                && journal.running().stream()
                        .noneMatch(running ->
                                SetAsideRebuilds.isOwn(running.migration().submission()))
                && journal.queue().entries().stream().noneMatch(queued -> SetAsideRebuilds.isOwn(queued.submission()));
    }

    private void begin(Journal journal) {
        ApplyRequest request = SetAsideRebuilds.request(journal, OPTIONS, TOKEN_PREFIX);
        lastToken = Optional.of(request.token());
        triedAt = term.loop().now();
        inheritedAtLastTry = countInherited(journal);
        busy = true;
        term.await(
                apply.apply(request),
                reply -> {
                    busy = false;
                    reply.problem()
                            .ifPresent(problem -> LOG.warn(
                                    "the views that another release has planned stay so for now: {}",
                                    problem.message()));
                    if (reply.equals(ApplyReply.NOTHING_TO_DO)) {
                        finish();
                    }
                },
                failure -> {
                    busy = false;
                    LOG.warn("could not begin to replace the views that another release has planned", failure);
                });
    }

    private void finish() {
        if (inheritedAtLastTry > 0) {
            lastToken = Optional.empty();
            awaitsInherited = true;
            return;
        }
        busy = true;
        term.afterwards(term.append(new Step.AdoptSemantics(Semantics.ofThisProcess(), false)), () -> busy = false);
    }
}
