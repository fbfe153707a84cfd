package dev.shunt.replica;

import dev.shunt.loop.Futures;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Some new files on their way to the {@link Followers}. The log is trimmed behind a checkpoint, so a replica that is absent or late must
 * not leave them on two disks. The spare then takes them, and with the older files on that replica's disk they make a third copy of
 * the shard. See journal/third-copy.md.
 */
public final class Replication {
    /** What a node has flushed. */
    public enum Receipt {
        NOTHING,
        NEW_FILES,
        ALL
    }

    private final Function<NodeId, CompletableFuture<Receipt>> send;
    private final Map<NodeId, CompletableFuture<Receipt>> receipts = new TreeMap<>();
    private final CompletableFuture<Void> durable;
    private final CompletableFuture<Void> thirdCopy = new CompletableFuture<>();

    /**
     * @param send its results must not fail
     * @param afterGrace runs a task once a follower counts as late
     */
    public Replication(
            Followers followers, Function<NodeId, CompletableFuture<Receipt>> send, Consumer<Runnable> afterGrace) {
        this.send = send;
        followers.all().forEach(follower -> receipts.put(follower, send.apply(follower)));
        durable = CompletableFuture.allOf(receipts.values().toArray(CompletableFuture[]::new));
        receipts.forEach((follower, answer) -> {
            var _ = answer.thenAccept(receipt -> {
                if (hasThirdCopy()) {
                    thirdCopy.complete(null);
                }
                if (receipt == Receipt.ALL && followers.sufficient().contains(follower) && !durable.isDone()) {
                    afterGrace.accept(() -> durable.complete(null));
                }
            });
        });
        if (receipts.size() < ClusterShape.REPLICAS - 1) {
            turnTo(followers.spare());
        } else {
            var _ = durable.thenRun(() -> turnTo(followers.spare()));
        }
    }

    /** If the spare fails too, two copies have to do, as the views must stay fresh. */
    private void turnTo(Optional<NodeId> spare) {
        var _ = spare.filter(_ -> !hasThirdCopy())
                .map(send)
                .orElseGet(() -> CompletableFuture.completedFuture(Receipt.NOTHING))
                .thenRun(() -> thirdCopy.complete(null));
    }

    private boolean hasThirdCopy() {
        return receipts.values().stream()
                        .filter(receipt -> receipt.getNow(Receipt.NOTHING) != Receipt.NOTHING)
                        .count()
                >= ClusterShape.REPLICAS - 1;
    }

    /** Completes when nobody need be waited for any more. */
    public CompletableFuture<Void> enough() {
        return CompletableFuture.allOf(durable, thirdCopy);
    }

    /** Completes when the followers that were not waited for have answered too. */
    CompletableFuture<Void> ended() {
        return CompletableFuture.allOf(enough(), Futures.all(receipts.values()));
    }

    /** The followers that have all of it so far. */
    public SortedSet<NodeId> holders() {
        var holders = new TreeSet<>(receipts.keySet());
        holders.removeIf(follower -> receipts.get(follower).getNow(Receipt.NOTHING) != Receipt.ALL);
        return holders;
    }
}
