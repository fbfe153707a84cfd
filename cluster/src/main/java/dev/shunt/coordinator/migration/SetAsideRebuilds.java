package dev.shunt.coordinator.migration;

import dev.shunt.admin.Initiator;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.change.Edits;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.SetAsides;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Submission;
import dev.shunt.loop.BackOff;
import dev.shunt.planner.Downstream;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the views that are set aside again, by applying the live graph as a person would. Views that are catching up
 * are tried at once, a group at a time. Failed ones are tried after further writes, which may have mended the rows, and ever more seldom.
 * A person's edit of those views goes first: the rebuild is rolled back, and starts again afterwards. With a hold, or a long
 * migration that is merely in the way, it is the other way round.
 */
public final class SetAsideRebuilds {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideRebuilds.class);
    private static final String AUTHOR = "the cluster";
    static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final BackOff PAUSES = BackOff.from(Duration.ofMillis(500));
    private static final BackOff PAUSES_AFTER_FAILURE = BackOff.from(Duration.ofSeconds(10));

    /** A migration that ends within this is waited for, as it would lose its work. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final LeaderTerm term;
    private final SemanticsKeeper semantics;
    private final WindowSlack slack;
    private final LongRounds longRounds;
    private final Function<ApplyRequest, CompletableFuture<ApplyReply>> apply;
    /** Each makes way only once, or frequent heavy writes would keep it from ending. */
    private final Set<Long> madeWay = new HashSet<>();

    private int attempts;
    private long wereCatchingUp;
    private int requestsUnderWay;
    private Duration idleSince;

    private CommitPoint triedAt = CommitPoint.START;

    /** The groups that have been noticed, by when they began, and the end of the log when the last was. */
    private List<Long> noticed = List.of();

    private CommitPoint noticedAt = CommitPoint.START;

    public SetAsideRebuilds(
            LeaderTerm term,
            SemanticsKeeper semantics,
            Admissions admissions,
            Function<ApplyRequest, CompletableFuture<ApplyReply>> apply) {
        longRounds = new LongRounds(term, admissions);
        slack = new WindowSlack(term, admissions);
        this.semantics = semantics;
        this.term = term;
        this.apply = apply;
        idleSince = term.loop().now();
    }

    public void review(boolean serving) {
        Journal journal = term.state().journal();
        longRounds.review();
        SetAsides setAside = term.ledger().setAside().lacking();
        long catchingUp = setAside.all().stream().filter(SetAside::isCatchingUp).count();
        if (catchingUp > 0 && catchingUp < wereCatchingUp) {
            attempts = 0;
        }
        wereCatchingUp = catchingUp;
        if (setAside.all().isEmpty()) {
            attempts = 0;
            triedAt = term.state().published().point();
        }
        List<Long> groups = setAside.all().stream().map(SetAside::sinceMillis).toList();
        if (!noticed.containsAll(groups)) {
            noticedAt = term.ledger().committed();
        }
        noticed = groups;
        Optional<RunningMigration> own = journal.running().stream()
                .filter(running -> isOwn(running.migration().submission()))
                .findFirst();
        boolean readersWait = setAside.withViewsIn(journal.live()).stream().anyMatch(SetAside::isCatchingUp);
        own.filter(_ -> requestsUnderWay == 0).ifPresent(rebuild -> makeWay(rebuild, journal, readersWait));
        madeWay.removeIf(
                id -> journal.running(id).isEmpty() && journal.queue().find(id).isEmpty());
        if (requestsUnderWay == 0 && readersWait) {
            inTheWay(journal).ifPresent(this::putBehind);
        } else if (requestsUnderWay == 0) {
            holdBeforeAnApply(journal, setAside)
                    .or(() -> inTheWayOfReplanning(journal))
                    .ifPresent(this::putBehind);
        }
        if (setAside.all().isEmpty()
                || own.isPresent()
                || journal.queue().entries().stream().anyMatch(queued -> isOwn(queued.submission()))
                || setAside.nextToBuild(journal).stream()
                        .anyMatch(group -> SetAsides.isAboutToBeReplaced(group, journal))
                || semantics.isDisputed()
                || requestsUnderWay > 0) {
            idleSince = term.loop().now();
        } else if (serving && isDue(setAside.all())) {
            begin(journal, setAside.nextToBuild(journal));
        }
    }

    /** With no edits, it keeps whatever goes live while it is planned or queued. */
    static ApplyRequest request(Journal journal, PlanOptions options, Initiator initiator) {
        return ApplyRequest.of(
                        new PlanRequest(List.of(), options).with(Edits.tracked(List.of())),
                        initiator.token(Long.toString(journal.lastMigration() + 1)),
                        AUTHOR)
                .following(journal.revision());
    }

    private Optional<RunningMigration> inTheWay(Journal journal) {
        return journal.queue().entries().stream()
                .filter(queued -> isOwn(queued.submission()))
                .flatMap(own -> journal.running().stream()
                        .filter(running -> own.claim()
                                .footprint()
                                .overlapWith(running.migration().footprint())
                                .isPresent())
                        .filter(running -> running.migration().hold() ? !running.swapped() : canWait(running, own)))
                .findFirst();
    }

    /** Until the {@link Replanning} has run, views may have an old meaning of their text. It is tried again if it fails, so each makes way once. */
    private Optional<RunningMigration> inTheWayOfReplanning(Journal journal) {
        return term.ledger()
                .semantics()
                .filter(Step.AdoptSemantics::inheritsPlans)
                .flatMap(_ -> inTheWay(journal))
                .filter(running -> running.canBeRequeued()
                        && !madeWay.contains(running.migration().id()));
    }

    /** The cluster tries failed views again and again, which is not worth a hold's work. A person who asks has probably mended them. */
    private static Optional<RunningMigration> holdBeforeAnApply(Journal journal, SetAsides setAside) {
        return appliesThatBuildAgain(journal, setAside)
                .map(apply -> journal.blockersOf(apply.id(), apply.claim()).stream()
                        .map(blocker -> journal.running(blocker.migration())
                                .filter(running -> running.migration().hold()))
                        .toList())
                .filter(holds -> holds.stream().allMatch(Optional::isPresent))
                .flatMap(holds -> holds.stream().flatMap(Optional::stream))
                .findFirst();
    }

    /** People's queued migrations that edit nothing, and build views that are set aside. */
    static Stream<QueuedMigration> appliesThatBuildAgain(Journal journal, SetAsides setAside) {
        return journal.queue().entries().stream()
                .filter(queued ->
                        queued.claim().onlyBuildsAgain() && !queued.submission().hold() && !isOwn(queued.submission()))
                .filter(queued -> setAside.all().stream()
                        .flatMap(group ->
                                Downstream.views(group.stores(), journal.live().catalog()).stream())
                        .anyMatch(queued.claim().footprint().changed()::contains));
    }

    /** One that would pass its window is promised as much as the views that are set aside. */
    private boolean canWait(RunningMigration running, QueuedMigration own) {
        Migration migration = running.migration();
        return term.loop().wallMillis() - own.submission().atMillis() >= PATIENCE.toMillis()
                && !running.progress().finished()
                && running.canBeRequeued()
                && !migration.claim().changesSameViewsAs(own.claim())
                && !madeWay.contains(migration.id())
                && slack.allows(migration, own);
    }

    /** Live views are promised to be fresh, and a hold may last for weeks. */
    private void putBehind(RunningMigration other) {
        long id = other.migration().id();
        madeWay.add(id);
        long now = term.loop().wallMillis();
        String reason = term.ledger().setAside().all().isEmpty()
                ? "views that another release had planned had to be built first"
                : "views that were set aside had to be built first";
        Step step = other.canBeRequeued()
                ? new Step.Requeue(id, "it begins again, because " + reason, now)
                : new Step.RollBack(id, reason + "; apply it again", now);
        requestsUnderWay++;
        term.afterwards(term.append(step), () -> requestsUnderWay--);
    }

    /** Only for an edit that could then begin. While readers wait, it must also replace their views, or be over at once. */
    private void makeWay(RunningMigration rebuild, Journal journal, boolean readersWait) {
        Set<Long> awaitingPeople = journal.awaitingPeople();
        journal.queue().entries().stream()
                .filter(queued -> !awaitingPeople.contains(queued.id()))
                .filter(queued -> !rebuild.swapped()
                        && !queued.claim().footprint().edited().isEmpty())
                .filter(queued -> queued.claim()
                        .footprint()
                        .overlapWith(rebuild.migration().footprint())
                        .isPresent())
                .filter(queued -> journal.blockersOf(queued.id(), queued.claim()).stream()
                        .allMatch(blocker ->
                                blocker.migration() == rebuild.migration().id()))
                .filter(queued -> !readersWait
                        || !queued.claim().builds()
                        || queued.claim().changesSameViewsAs(rebuild.migration().claim()))
                .findFirst()
                .ifPresent(queued -> {
                    requestsUnderWay++;
                    term.afterwards(
                            term.append(new Step.RollBack(
                                    rebuild.migration().id(),
                                    "it made way for a change by "
                                            + queued.submission().author(),
                                    term.loop().wallMillis())),
                            () -> requestsUnderWay--);
                });
    }

    static boolean isOwn(Submission submission) {
        return submission.initiator().isTheCluster();
    }

    private boolean isDue(List<SetAside> groups) {
        CommitPoint published = term.state().published().point();
        // A large load holds the frontier back, but is no danger to stores that it does not reach.
        CommitPoint computed = term.ledger()
                .interim()
                .filter(epoch ->
                        groups.stream().allMatch(group -> Collections.disjoint(group.stores(), epoch.unfinished())))
                .map(epoch -> epoch.publication().point())
                .orElse(published);
        if (!computed.covers(noticedAt)) {
            // The write that was too much would reach the new stores as a change, and be too much for them too.
            return false;
        }
        boolean catchingUp = groups.stream().anyMatch(SetAside::isCatchingUp);
        Duration pause = (catchingUp ? PAUSES : PAUSES_AFTER_FAILURE).afterTries(attempts);
        return term.loop().since(idleSince).compareTo(pause) >= 0
                && (catchingUp
                        || (!triedAt.covers(published)
                                && groups.stream().noneMatch(group -> group.cause() == SetAside.Cause.KILLED_NODES)));
    }

    private void begin(Journal journal, List<SetAside> groups) {
        idleSince = term.loop().now();
        if (groups.isEmpty()) {
            return;
        }
        attempts++;
        requestsUnderWay++;
        triedAt = term.state().published().point();
        term.await(
                apply.apply(request(journal, OPTIONS, Initiator.SET_ASIDE)),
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

    private static String gistOf(Problem refusal) {
        return refusal.message().lines().limit(2).map(String::strip).collect(Collectors.joining(" "));
    }

    /** The views must not go on saying that they are catching up. */
    private void giveUp(List<SetAside> groups, Problem refusal) {
        List<StoreId> stores = groups.stream()
                .filter(SetAside::isCatchingUp)
                .flatMap(group -> group.stores().stream())
                .toList();
        if (!stores.isEmpty()) {
            String reason = "a write made it too large to build again: " + gistOf(refusal);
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
