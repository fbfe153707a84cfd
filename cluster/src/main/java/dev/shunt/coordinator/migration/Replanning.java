package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.epoch.SemanticsKeeper.Inheritance;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.OutdatedViews;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the views that another release has planned differently, while they stay live, by applying the live graph as a person
 * would. It tries until that has gone through, and looks again whenever a migration of that release has ended.
 */
public final class Replanning {
    private static final Logger LOG = LoggerFactory.getLogger(Replanning.class);
    private static final String TOKEN_PREFIX = SetAsideRebuilds.TOKEN_PREFIX + "outdated-";
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);
    private static final int MOST_DOUBLINGS = 7;

    private final LeaderTerm term;
    private final SemanticsKeeper semantics;
    private final Function<ApplyRequest, CompletableFuture<ApplyReply>> apply;
    private Optional<Inheritance> left = Optional.empty();
    private Optional<String> lastToken = Optional.empty();
    private Duration triedAt = Duration.ZERO;
    private int triedAtLevel;
    private int attempts;
    private boolean busy;

    public Replanning(
            LeaderTerm term, SemanticsKeeper semantics, Function<ApplyRequest, CompletableFuture<ApplyReply>> apply) {
        this.term = term;
        this.semantics = semantics;
        this.apply = apply;
    }

    public void review(boolean serving) {
        if (busy || !serving || semantics.inheritance().isEmpty()) {
            return;
        }
        Journal journal = term.state().journal();
        Inheritance known = left.or(semantics::inheritance).orElseThrow();
        Set<Long> running = known.migrations().stream()
                .filter(id -> journal.running(id).isPresent())
                .collect(Collectors.toSet());
        if (!running.equals(known.migrations())) {
            examine(journal, running);
        } else if (hasGoneThrough(journal)) {
            note(OutdatedViews.NONE, running);
        } else if (known.live().views().isEmpty()) {
            if (running.isEmpty()) {
                semantics.plannedAgain();
            }
        } else if (isDue(journal, known.live())) {
            begin(journal, running);
        }
    }

    private void note(OutdatedViews live, Set<Long> running) {
        left = Optional.of(new Inheritance(live, running));
        lastToken = Optional.empty();
    }

    private void examine(Journal journal, Set<Long> running) {
        busy = true;
        term.await(
                term.inBackground(() -> semantics.outdatedIn(journal.live(), journal)),
                found -> {
                    busy = false;
                    note(found, running);
                },
                _ -> busy = false);
    }

    private boolean hasGoneThrough(Journal journal) {
        return journal.history().entries().stream()
                .anyMatch(ended -> lastToken.equals(Optional.of(ended.token()))
                        && ended.report().phase() == Phase.DONE);
    }

    private boolean isDue(Journal journal, OutdatedViews live) {
        Duration pause = FIRST_PAUSE.multipliedBy(1L << Math.min(attempts, MOST_DOUBLINGS));
        // Behind a hold it could be queued for weeks, with people's migrations behind it.
        boolean waitsForAHold = live.doubtful().isEmpty()
                && journal.running().stream()
                        .anyMatch(running -> running.migration().hold());
        return (lastToken.isEmpty()
                        || triedAtLevel != term.shape().featureLevel()
                        || term.loop().since(triedAt).compareTo(pause) >= 0)
                && !waitsForAHold
                && !semantics.isDisputed()
                && term.ledger().setAside().withViewsIn(journal.live()).stream().noneMatch(SetAside::isCatchingUp)
                && journal.running().stream()
                        .noneMatch(running ->
                                SetAsideRebuilds.isOwn(running.migration().submission()))
                && journal.queue().entries().stream().noneMatch(queued -> SetAsideRebuilds.isOwn(queued.submission()));
    }

    private void begin(Journal journal, Set<Long> running) {
        ApplyRequest request = SetAsideRebuilds.request(journal, OutdatedViews.OPTIONS, TOKEN_PREFIX);
        attempts = lastToken.isEmpty() ? 0 : attempts + 1;
        lastToken = Optional.of(request.token());
        triedAt = term.loop().now();
        triedAtLevel = term.shape().featureLevel();
        busy = true;
        term.await(
                apply.apply(request),
                reply -> {
                    busy = false;
                    semantics.triedToReplace(reply.problem().map(SetAsideRebuilds::gistOf));
                    reply.problem()
                            .ifPresent(problem -> LOG.warn(
                                    "the views that another release has planned stay so for now: {}",
                                    problem.message()));
                    if (reply.equals(ApplyReply.NOTHING_TO_DO)) {
                        note(OutdatedViews.NONE, running);
                    }
                },
                failure -> {
                    busy = false;
                    LOG.warn("could not begin to replace the views that another release has planned", failure);
                });
    }
}
