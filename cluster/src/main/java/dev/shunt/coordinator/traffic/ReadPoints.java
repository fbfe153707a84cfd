package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Generation;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator.FetchLayout;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells reads where the frontier is. Each answer waits until a majority has confirmed the lead after the question came, as
 * otherwise a deposed coordinator could hand out a point that an earlier read has already passed.
 */
public final class ReadPoints {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

    /** @param keysOf present if the asker only needs to know which keys of these tables have rows */
    private record Question(
            FindFrontier request,
            boolean needsRecentWrites,
            Optional<List<StoreId>> keysOf,
            Duration since,
            CompletableFuture<Frontier> answer) {}

    /** @param stale as of just before that point was taken. A source that catches up later does so beyond it */
    private record Confirmed(Question question, CommitPoint atLeast, List<StaleTable> stale) {}

    private final LeaderTerm term;
    private final Generations generations;
    private final LateReads lateReads;
    private final Supplier<Set<String>> outdatedViews;
    private final List<Question> unconfirmed = new ArrayList<>();
    private final List<Confirmed> confirmed = new ArrayList<>();
    private boolean confirming;
    private Optional<CommitPoint> loadWasAt = Optional.empty();
    private Duration loadMovedAt = Duration.ZERO;

    public ReadPoints(
            LeaderTerm term,
            Generations generations,
            Supplier<CommitPoint> acknowledged,
            Supplier<Set<String>> outdatedViews) {
        lateReads = new LateReads(term, acknowledged);
        this.outdatedViews = outdatedViews;
        this.term = term;
        this.generations = generations;
    }

    public CompletableFuture<Frontier> find(FindFrontier request) {
        return ask(request, !request.flush(), Optional.empty());
    }

    /** For whoever lays the log's later writes over it, and so need not mind its age. */
    CompletableFuture<Frontier> findAnyAge() {
        return ask(FindFrontier.latest(CommitPoint.START, false), false, Optional.empty());
    }

    /** During a failover this may be older than the published one, so the log's later writes must be laid over it. */
    CompletableFuture<Frontier> findForKeysOf(List<StoreId> tables) {
        return ask(FindFrontier.latest(CommitPoint.START, false), false, Optional.of(tables));
    }

    private CompletableFuture<Frontier> ask(
            FindFrontier request, boolean needsRecentWrites, Optional<List<StoreId>> keysOf) {
        var question =
                new Question(request, needsRecentWrites, keysOf, term.loop().now(), new CompletableFuture<>());
        unconfirmed.add(question);
        confirm();
        return question.answer;
    }

    public boolean isWaitingForWrites() {
        return confirmed.stream()
                .anyMatch(waiting -> !term.ledger().latest().point().covers(waiting.atLeast));
    }

    public void review() {
        confirm();
        lateReads.review();
        if (!confirmed.isEmpty()) {
            generations.readable().ifPresentOrElse(this::answer, this::answerFromTheOpening);
        }
        generations
                .internalError()
                .ifPresent(error ->
                        confirmed.removeIf(waiting -> waiting.question.answer.completeExceptionally(new SqlException(
                                SqlState.INTERNAL_ERROR,
                                "no epoch can finish, because of an internal error: " + error
                                        + "; see the nodes' logs"))));
        Optional<CommitPoint> loadIsAt =
                term.ledger().interim().map(interim -> interim.publication().point());
        if (!loadIsAt.equals(loadWasAt) || term.ledger().loads().reservingLoad().isPresent()) {
            loadWasAt = loadIsAt;
            loadMovedAt = term.loop().now();
        }

        confirmed.removeIf(waiting -> hasWaitedTooLong(waiting.question)
                && waiting.question.answer.completeExceptionally(new SqlException(
                        SqlState.CLUSTER_UNAVAILABLE, "the shards have not caught up; see shunt status")));
    }

    public void refuseAll() {
        refuse(unconfirmed);
        refuse(confirmed.stream().map(Confirmed::question).toList());
    }

    private void answerFromTheOpening() {
        confirmed.removeIf(waiting -> waiting.question
                .keysOf
                .flatMap(generations::openingFor)
                .filter(waiting.question.answer::complete)
                .isPresent());
    }

    private void answer(Generation generation) {
        // Before the frontier, as a table counts as copied only once a frontier has its rows. Asked again below for
        // tables that a swap has brought meanwhile.
        List<UncopiedTable> uncopiedBefore = term.uncopiedTables();
        // The log moves on meanwhile. In this order, one of the two is at least as new as any point that was given
        // before.
        Optional<Interim> interim = term.ledger().interim();
        ClusterState state = term.state();
        Optional<List<UncopiedTable>> uncopied = Optional.of(
                        Stream.concat(uncopiedBefore.stream(), term.uncopiedTables().stream())
                                .distinct()
                                .toList())
                .filter(tables -> !tables.isEmpty());
        List<StaleTable> stale = term.staleTables();
        Optional<Frontier> whole = Optional.of(state.published())
                .filter(published -> isOf(published, generation))
                .map(published -> new Frontier(
                        withoutEndedHolds(published, state),
                        generation.leaders(),
                        Optional.empty(),
                        Optional.empty(),
                        unreadyHolds(published, state),
                        outdated(),
                        uncopied,
                        Optional.empty(),
                        Optional.empty()));
        Optional<Interim> beyond = interim.filter(
                epoch -> !state.published().point().covers(epoch.publication().point()));
        Optional<Frontier> latest = beyond.isPresent() ? frontierAt(beyond.get(), state, generation, uncopied) : whole;
        confirmed.removeIf(waiting -> (waiting.question.request.interim() ? latest : whole)
                .filter(frontier -> frontier.publication().point().covers(waiting.atLeast))
                .filter(frontier -> frontier.publication().point().covers(generations.servesFrom()))
                .map(frontier -> frontier.withStale(waiting.stale, stale))
                .flatMap(frontier ->
                        waiting.question.needsRecentWrites ? lateReads.admit(frontier) : Optional.of(frontier))
                .filter(waiting.question.answer::complete)
                .isPresent());
    }

    /** Empty if reads have turned to a later version since; the next epoch will be of that. */
    private Optional<Frontier> frontierAt(
            Interim interim, ClusterState state, Generation generation, Optional<List<UncopiedTable>> uncopied) {
        Publication now = withoutEndedHolds(interim.publication(), state);
        Optional<Publication> before = Optional.of(withoutEndedHolds(state.published(), state))
                .filter(earlier -> isOf(earlier, generation)
                        && earlier.point().equals(interim.from())
                        && FetchLayout.of(earlier).equals(FetchLayout.of(now)));
        return Optional.of(now)
                .filter(_ -> isOf(now, generation)
                        && now.version() >= state.published().version())
                .map(_ -> new Frontier(
                        now,
                        generation.leaders(),
                        Optional.of(interim),
                        before,
                        unreadyHolds(now, state),
                        outdated(),
                        uncopied,
                        Optional.empty(),
                        Optional.empty()));
    }

    private Optional<Set<String>> outdated() {
        return Optional.of(outdatedViews.get()).filter(views -> !views.isEmpty());
    }

    /** The schema {@code held} is made of the holds that are served, so it has the live definitions of what any other changes. */
    private Optional<Map<String, Long>> unreadyHolds(Publication publication, ClusterState state) {
        return publication.held().isEmpty()
                ? Optional.empty()
                : Optional.of(state.journal().changedByHoldsOtherThan(publication.held()));
    }

    /** Nobody could get the layout of a hold that has ended, and reads must not have to wait for the next epoch. */
    private static Publication withoutEndedHolds(Publication publication, ClusterState state) {
        return publication.readAs(
                publication.version(),
                migration -> state.journal().running(migration).isPresent(),
                _ -> true);
    }

    private static boolean isOf(Publication publication, Generation generation) {
        return publication.epoch().generation() == generation.number();
    }

    /** A large load is waited for as long as it takes, provided that it moves. */
    private boolean hasWaitedTooLong(Question question) {
        return term.loop()
                        .since(Collections.max(List.of(question.since, loadMovedAt)))
                        .compareTo(LONGEST_WAIT)
                > 0;
    }

    private void confirm() {
        if (confirming || unconfirmed.isEmpty()) {
            return;
        }
        confirming = true;
        List<Question> batch = List.copyOf(unconfirmed);
        unconfirmed.clear();
        term.loop()
                .await(
                        term.log().confirmLead(term.number()),
                        _ -> {
                            confirming = false;
                            List<StaleTable> stale = term.staleTables();
                            CommitPoint committed = term.ledger().committed();
                            // No read may be older than one that has used an interim epoch.
                            CommitPoint latest = term.ledger().latest().point();
                            batch.forEach(question -> confirmed.add(new Confirmed(
                                    question,
                                    question.request.flush()
                                            ? committed
                                            : Collections.max(List.of(latest, question.request.atLeast())),
                                    stale)));
                            if (term.hasEnded()) {
                                refuse(batch);
                                return;
                            }
                            review();
                            if (!confirmed.isEmpty()) {
                                // They may need an epoch. Those that were answered at once concern no other part.
                                term.wake();
                            }
                        },
                        _ -> {
                            confirming = false;
                            refuse(batch);
                            term.wake();
                        });
    }

    private static void refuse(List<Question> questions) {
        questions.forEach(question -> question.answer.completeExceptionally(LeaderTerm.notCoordinator()));
    }
}
