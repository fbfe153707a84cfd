package dev.shunt.coordinator.migration;

import dev.shunt.change.Budget;
import dev.shunt.coordinator.migration.Surveyor.Survey;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.estimate.Observations;
import dev.shunt.estimate.sample.KeyHistogram;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the keys of joins for one admission. A count reads a whole store, so all nodes keep each until the admission is decided.
 * If the coordinator fails before that, the next one counts only the rest.
 */
final class KeyCounter {
    private static final Logger LOG = LoggerFactory.getLogger(KeyCounter.class);

    private final LeaderTerm term;
    private final Roster roster;
    private final Set<KeyScan> kept = new LinkedHashSet<>();
    private boolean decided;

    KeyCounter(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    /** Call it on the loop. One scan follows another, to spare the nodes. It is incomplete if a shard was not counted. */
    CompletableFuture<Survey> count(List<KeyScan> scans, Observations soFar, Budget budget) {
        if (scans.isEmpty()) {
            return CompletableFuture.completedFuture(new Survey(soFar, true));
        }
        KeyScan scan = scans.getFirst();
        return recallOrScan(scan)
                .exceptionally(failure -> uncounted(Futures.cause(failure), budget))
                .thenComposeAsync(
                        keys -> keys.map(all ->
                                        count(scans.subList(1, scans.size()), soFar.with(Map.of(scan, all)), budget))
                                .orElseGet(() -> CompletableFuture.completedFuture(new Survey(soFar, false))),
                        term.loop());
    }

    private CompletableFuture<Optional<KeyHistogram>> recallOrScan(KeyScan scan) {
        return askAll(ToWorker.RECALL_COUNTS, new ToWorker.KeyScans(List.of(scan)))
                .thenComposeAsync(
                        replies -> replies.stream()
                                .flatMap(reply -> reply.counts().stream())
                                .findFirst()
                                .map(count -> CompletableFuture.completedFuture(
                                        Optional.of(KeyHistogram.decode(count.histogram()))))
                                .orElseGet(() -> scan(scan)),
                        term.loop())
                .thenApplyAsync(
                        keys -> {
                            keys.ifPresent(all -> keep(scan, all));
                            return keys;
                        },
                        term.loop());
    }

    private CompletableFuture<Optional<KeyHistogram>> scan(KeyScan scan) {
        return Futures.all(term.state().generation().members().stream()
                        .map(node -> term.transport().call(node, ToWorker.COUNT_KEYS, scan))
                        .toList())
                .handle((replies, failure) -> failure == null ? sumOf(replies) : insteadOf(Futures.cause(failure)));
    }

    /** One that was recalled is sent again, for the nodes that have restarted. */
    private synchronized void keep(KeyScan scan, KeyHistogram keys) {
        if (!decided && !term.hasEnded()) {
            kept.add(scan);
            var _ = askAll(ToWorker.KEEP_COUNT, new ToWorker.KeyCount(scan, keys.encode()));
        }
    }

    /** Call it when the admission is decided, as the next must see the rows as they are then. */
    synchronized void forget() {
        decided = true;
        if (!kept.isEmpty()) {
            var used = new ToWorker.KeyScans(List.copyOf(kept));
            term.loop().execute(() -> {
                if (!term.hasEnded()) {
                    var _ = askAll(ToWorker.FORGET_COUNTS, used);
                }
            });
        }
    }

    /** Gives the replies of the nodes that answer. */
    private <Q, R> CompletableFuture<List<R>> askAll(Endpoint<Q, R> endpoint, Q request) {
        return Futures.all(roster.reports().keySet().stream()
                        .map(node -> term.transport()
                                .call(node, endpoint, request)
                                .handle((reply, failure) -> {
                                    if (failure != null) {
                                        LOG.debug("{} did not answer {}", node, endpoint.name(), failure);
                                    }
                                    return Optional.ofNullable(reply);
                                }))
                        .toList())
                .thenApply(replies -> replies.stream().flatMap(Optional::stream).toList());
    }

    /** Any other failure may pass, but trying again would not make a scan cheaper. */
    private static Optional<KeyHistogram> insteadOf(Throwable failure) {
        LOG.warn("could not count a join's keys: {}", failure.getMessage());
        if (isTooCostly(failure)) {
            throw new CompletionException(failure);
        }
        return Optional.empty();
    }

    /** A count that shows no keys leaves the estimate to the samples, which cannot bound a size. */
    private static Optional<KeyHistogram> uncounted(Throwable failure, Budget budget) {
        if (!isTooCostly(failure)) {
            throw new CompletionException(failure);
        }
        if (budget.limitsASize()) {
            throw new SqlException(
                    SqlState.LIMIT_EXCEEDED,
                    "The change's size cannot be bounded, because counting the keys of one of its joins is too much for a node."
                            + " Apply it without --max-disk and --max-memory, or aggregate by the join's key first. Nothing was changed.");
        }
        return Optional.of(new KeyHistogram());
    }

    private static boolean isTooCostly(Throwable failure) {
        return failure instanceof SqlException refusal && refusal.state() == SqlState.LIMIT_EXCEEDED;
    }

    /** Present if each shard was counted once. */
    private Optional<KeyHistogram> sumOf(List<ToWorker.KeysCounted> replies) {
        List<ShardId> shards = replies.stream()
                .flatMap(reply -> reply.shards().stream())
                .sorted()
                .toList();
        return shards.equals(term.shape().shards())
                ? replies.stream()
                        .map(reply -> KeyHistogram.decode(reply.histogram()))
                        .reduce(KeyHistogram::plus)
                : Optional.empty();
    }
}
