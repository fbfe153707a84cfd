package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.SetAsides;
import dev.shunt.ledger.Step;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the views that are set aside again, by applying the live graph as a person would. Views that are catching up
 * are tried at once. Failed ones are tried after further writes, which may have mended the rows, and ever more seldom.
 * A person's change goes first: it rolls such a rebuild back, and the rebuild starts again afterwards.
 */
final class SetAsideRebuilds {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideRebuilds.class);
    private static final String TOKEN_PREFIX = "set-aside-";
    private static final String AUTHOR = "the cluster";
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final Duration FIRST_PAUSE = Duration.ofMillis(500);
    private static final Duration FIRST_PAUSE_AFTER_FAILURE = Duration.ofSeconds(10);
    private static final int MOST_DOUBLINGS = 6;

    /** Long enough for a command to plan, ask and begin. */
    private static final Duration PAUSE_FOR_PEOPLE = Duration.ofSeconds(3);

    private final LeaderTerm term;
    private final Function<ApplyRequest, CompletableFuture<ApplyReply>> apply;
    private int attempts;
    private int requestsUnderWay;
    private Duration idleSince;
    private Duration lastAskedByPerson = PAUSE_FOR_PEOPLE.negated();
    private CommitPoint triedAt = CommitPoint.START;

    SetAsideRebuilds(LeaderTerm term, Function<ApplyRequest, CompletableFuture<ApplyReply>> apply) {
        this.term = term;
        this.apply = apply;
        idleSince = term.loop().now();
    }

    /** Passes on a person's request, once no rebuild of other definitions is in its way. */
    CompletableFuture<ApplyReply> applyFirst(ApplyRequest request) {
        Journal journal = term.state().journal();
        Optional<Migration> inTheWay = journal.filling()
                .map(Journal.Running::migration)
                .filter(migration -> migration.token().startsWith(TOKEN_PREFIX))
                .filter(_ -> !Set.copyOf(request.plan().sources())
                        .equals(Set.copyOf(journal.live().sources())));
        CompletableFuture<ApplyReply> reply = inTheWay.map(rebuild -> term.append(new Step.RollBack(
                                rebuild.id(),
                                "it made way for a change by " + request.author(),
                                term.loop().wallMillis()))
                        .thenComposeAsync(_ -> apply.apply(request), term.loop()))
                .orElseGet(() -> apply.apply(request));
        requestsUnderWay++;
        term.afterwards(reply, () -> {
            requestsUnderWay--;
            lastAskedByPerson = term.loop().now();
        });
        return reply;
    }

    void review(boolean serving) {
        Journal journal = term.state().journal();
        SetAsides setAside = term.ledger().setAside();
        if (setAside.all().isEmpty()) {
            attempts = 0;
            triedAt = term.state().published().point();
        }
        if (setAside.all().isEmpty() || journal.running().isPresent() || requestsUnderWay > 0) {
            idleSince = term.loop().now();
        } else if (serving
                && term.loop().since(lastAskedByPerson).compareTo(PAUSE_FOR_PEOPLE) >= 0
                && isDue(setAside.all())) {
            begin(journal, setAside.withViewsIn(journal.live()));
        }
    }

    private boolean isDue(List<SetAside> groups) {
        CommitPoint published = term.state().published().point();
        boolean catchingUp = groups.stream().anyMatch(SetAside::isCatchingUp);
        Duration pause = (catchingUp ? FIRST_PAUSE : FIRST_PAUSE_AFTER_FAILURE)
                .multipliedBy(1L << Math.min(attempts, MOST_DOUBLINGS));
        return term.loop().since(idleSince).compareTo(pause) >= 0 && (catchingUp || !triedAt.covers(published));
    }

    private void begin(Journal journal, List<SetAside> groups) {
        idleSince = term.loop().now();
        if (groups.isEmpty()) {
            return;
        }
        attempts++;
        requestsUnderWay++;
        triedAt = term.state().published().point();
        var request = new ApplyRequest(
                new PlanRequest(journal.live().sources(), OPTIONS),
                TOKEN_PREFIX + (journal.lastMigration() + 1),
                AUTHOR,
                Optional.empty(),
                false,
                Optional.of(journal.lastMigration()));
        term.await(
                apply.apply(request),
                reply -> {
                    requestsUnderWay--;
                    if (term.state().journal().lastMigration() == journal.lastMigration()) {
                        reply.problem().ifPresent(problem -> giveUp(groups, problem));
                    }
                },
                failure -> {
                    requestsUnderWay--;
                    LOG.warn("could not begin to rebuild the views that are set aside", failure);
                });
    }

    /** The views must not go on saying that they are catching up. */
    private void giveUp(List<SetAside> groups, Problem refusal) {
        List<StoreId> stores = groups.stream()
                .filter(SetAside::isCatchingUp)
                .flatMap(group -> group.stores().stream())
                .toList();
        if (!stores.isEmpty()) {
            String reason = "a write made it too large to build again: "
                    + refusal.message().lines().limit(2).map(String::strip).collect(Collectors.joining(" "));
            LOG.error("the views that are set aside have failed, because {}", reason);
            term.afterwards(
                    term.append(new Step.SetAsideStores(
                            stores,
                            SetAside.Cause.TOO_LARGE,
                            reason,
                            term.loop().wallMillis())),
                    () -> {});
        }
    }
}
