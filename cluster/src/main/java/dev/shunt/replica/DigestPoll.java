package dev.shunt.replica;

import dev.shunt.replica.UnverifiedReplicas.Answer;
import dev.shunt.replica.UnverifiedReplicas.Question;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** One question to all other nodes. Its methods wait for the answers. A node that is down holds nothing. */
final class DigestPoll {
    private static final long PATIENCE_SECONDS = 5;

    private static final Answer SILENCE = new Answer(false, Optional.empty());

    private final Question question;
    /** Empty for a node that is up but does not know the question. */
    private final Map<NodeId, CompletableFuture<Optional<Answer>>> answers = new TreeMap<>();

    /** {@code onOutcome} hears of each node at once whether it has answered. */
    DigestPoll(
            Transport transport,
            Endpoint<Question, Answer> endpoint,
            Question question,
            List<NodeId> nodes,
            BiConsumer<NodeId, Boolean> onOutcome) {
        this.question = question;
        nodes.stream()
                .filter(node -> !node.equals(transport.self()))
                .forEach(node -> answers.put(
                        node,
                        transport
                                .call(node, endpoint, question)
                                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                                .whenComplete((_, failure) -> onOutcome.accept(node, failure == null))
                                .thenApply(Optional::of)
                                .exceptionally(failure ->
                                        Optional.of(SILENCE).filter(_ -> !TransportException.isNotServed(failure)))));
    }

    Question question() {
        return question;
    }

    boolean isUnderstood() {
        return answers.values().stream().allMatch(answer -> answer.join().isPresent());
    }

    boolean findsNoHolder() {
        return isUnderstood() && !awaitsADigest() && digests().isEmpty();
    }

    boolean awaitsADigest() {
        return answers.values().stream()
                .flatMap(answer -> answer.join().stream())
                .anyMatch(answer -> answer.holds() && answer.digest().isEmpty());
    }

    Map<NodeId, String> digests() {
        var found = new TreeMap<NodeId, String>();
        answers.forEach(
                (node, answer) -> answer.join().flatMap(Answer::digest).ifPresent(digest -> found.put(node, digest)));
        return found;
    }
}
