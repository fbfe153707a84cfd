package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.ClusterState;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells reads where the frontier is. Each answer waits until a majority has confirmed the lead after the question came, as
 * otherwise a deposed coordinator could hand out a point that an earlier read has already passed.
 */
public final class ReadPoints {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

    private record Question(FindFrontier request, Duration since, CompletableFuture<Frontier> answer) {}

    private record Confirmed(Question question, CommitPoint atLeast) {}

    private final LeaderTerm term;
    private final Generations generations;
    private final List<Question> unconfirmed = new ArrayList<>();
    private final List<Confirmed> confirmed = new ArrayList<>();
    private boolean confirming;

    public ReadPoints(LeaderTerm term, Generations generations) {
        this.term = term;
        this.generations = generations;
    }

    public CompletableFuture<Frontier> find(FindFrontier request) {
        var question = new Question(request, term.loop().now(), new CompletableFuture<>());
        unconfirmed.add(question);
        confirm();
        return question.answer;
    }

    public boolean isWaitingForWrites() {
        return confirmed.stream()
                .anyMatch(waiting -> !term.state().published().point().covers(waiting.atLeast));
    }

    public void review() {
        confirm();
        ClusterState state = term.state();
        if (generations.isServing()
                && state.published().epoch().generation() == state.generation().number()) {
            var frontier = new Frontier(state.published(), state.generation().leaders());
            confirmed.removeIf(waiting ->
                    state.published().point().covers(waiting.atLeast) && waiting.question.answer.complete(frontier));
        }
        generations
                .internalError()
                .ifPresent(error ->
                        confirmed.removeIf(waiting -> waiting.question.answer.completeExceptionally(new SqlException(
                                SqlState.INTERNAL_ERROR,
                                "no epoch can finish, because of an internal error: " + error
                                        + "; see the nodes' logs"))));
        confirmed.removeIf(waiting -> term.loop().since(waiting.question.since).compareTo(LONGEST_WAIT) > 0
                && waiting.question.answer.completeExceptionally(new SqlException(
                        SqlState.CLUSTER_UNAVAILABLE, "the shards have not caught up; see shunt status")));
    }

    public void refuseAll() {
        refuse(unconfirmed);
        refuse(confirmed.stream().map(Confirmed::question).toList());
    }

    private void confirm() {
        if (confirming || unconfirmed.isEmpty()) {
            return;
        }
        confirming = true;
        List<Question> batch = List.copyOf(unconfirmed);
        unconfirmed.clear();
        term.await(
                term.log().confirmLead(term.number()),
                _ -> {
                    confirming = false;
                    CommitPoint committed = term.ledger().committed();
                    batch.forEach(question -> confirmed.add(new Confirmed(
                            question, question.request.flush() ? committed : question.request.atLeast())));
                    if (term.hasEnded()) {
                        refuse(batch);
                    }
                },
                _ -> {
                    confirming = false;
                    refuse(batch);
                });
    }

    private static void refuse(List<Question> questions) {
        questions.forEach(question -> question.answer.completeExceptionally(LeaderTerm.notCoordinator()));
    }
}
