package dev.shunt.coordinator.migration;

import dev.shunt.admin.Initiator;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.algebra.ClockTables;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Semantics;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After {@link Semantics} that planned otherwise, plans the whole live text again, by applying it as a person would. Views with stores
 * have been set aside and built again by then, so this is for those that are computed on read. No view that it may change is read meanwhile.
 * The same gives back the tables that a conversion has left unreadable.
 */
public final class Replanning {
    private static final Logger LOG = LoggerFactory.getLogger(Replanning.class);
    private static final int WITHHOLDING_LEVEL = 6;
    private static final Duration PAUSE = Duration.ofSeconds(10);

    /** A version's own text is planned again only under a full refresh. Nothing was edited, so nothing is refreshed for that. */
    private static final PlanOptions OPTIONS = new PlanOptions(true, false, false, Optional.empty());

    private final LeaderTerm term;
    private final SemanticsKeeper semantics;
    private final Function<ApplyRequest, CompletableFuture<ApplyReply>> apply;
    private Optional<String> lastToken = Optional.empty();
    private Duration triedAt = Duration.ZERO;
    private boolean busy;

    /** The newest migration that may have been planned under the old semantics. Once each has swapped or ended, the text is planned again. */
    private OptionalLong lastInherited = OptionalLong.empty();

    private long inheritedAtLastTry;
    private boolean awaitsInherited;

    /** What the last attempt was to change, once one has been planned. If it fails, the other views need not wait. */
    private Optional<Set<String>> differing = Optional.empty();

    private Optional<String> tokenOfDiffering = Optional.empty();

    public Replanning(
            LeaderTerm term, SemanticsKeeper semantics, Function<ApplyRequest, CompletableFuture<ApplyReply>> apply) {
        this.term = term;
        this.semantics = semantics;
        this.apply = apply;
    }

    /** The views and indexes that may still have another release's meaning of their text, with their names in the schema {@code held}. */
    public Set<String> outdatedViews() {
        if (!inheritsPlans() || term.shape().featureLevel() < WITHHOLDING_LEVEL) {
            return Set.of();
        }
        Journal journal = term.state().journal();
        boolean inheritedAreAsTried = lastInherited.isPresent() && countInherited(journal) == inheritedAtLastTry;
        if (awaitsInherited && inheritedAreAsTried) {
            return Set.of();
        }
        return differing
                .filter(_ -> inheritedAreAsTried)
                .map(Set::stream)
                .orElseGet(() -> viewsOf(journal.live()))
                .flatMap(view -> Stream.of(view, Catalog.held(view)))
                .collect(Collectors.toSet());
    }

    private static Stream<String> viewsOf(GraphVersion version) {
        Catalog catalog = version.catalog();
        return catalog.relations().keySet().stream()
                .filter(name -> !catalog.tables().containsKey(name) && !name.equals(ClockTables.LATEST));
    }

    private void noteDiffering(Journal journal) {
        GraphVersion live = journal.live();
        for (RunningMigration running : journal.running()) {
            Optional<String> token =
                    Optional.of(running.migration().submission().token());
            if (token.equals(lastToken) && !token.equals(tokenOfDiffering) && !running.swapped()) {
                GraphVersion next = running.plan().next();
                tokenOfDiffering = token;
                differing = Optional.of(viewsOf(live)
                        .filter(view -> !Objects.equals(
                                        live.views().get(view), next.views().get(view))
                                || !live.catalog()
                                        .relations()
                                        .get(view)
                                        .equals(next.catalog().relations().get(view)))
                        .collect(Collectors.toSet()));
            }
        }
    }

    public void review(boolean serving) {
        Journal journal = term.state().journal();
        if (lastToken.isPresent() && inheritsPlans()) {
            noteDiffering(journal);
        }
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
                .filter(running -> !running.swapped() && running.migration().id() <= lastInherited.orElseThrow())
                .count();
    }

    private boolean isOutdated(Journal journal) {
        return inheritsPlans() || !journal.live().unreadableTables().isEmpty();
    }

    private boolean inheritsPlans() {
        return term.ledger()
                .semantics()
                .filter(Step.AdoptSemantics::inheritsPlans)
                .isPresent();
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
        ApplyRequest request = SetAsideRebuilds.request(journal, OPTIONS, Initiator.REPLANNING);
        lastToken = Optional.of(request.token());
        triedAt = term.loop().now();
        long inherited = countInherited(journal);
        differing = differing.filter(_ -> inherited == inheritedAtLastTry);
        inheritedAtLastTry = inherited;
        busy = true;
        term.await(
                apply.apply(request),
                reply -> {
                    busy = false;
                    reply.problem()
                            .ifPresent(problem -> LOG.warn(
                                    "the views that another release has planned cannot be planned again for now: {}",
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
            differing = Optional.empty();
            awaitsInherited = true;
            return;
        }
        busy = true;
        term.afterwards(term.append(new Step.AdoptSemantics(Semantics.ofThisProcess(), false)), () -> busy = false);
    }
}
