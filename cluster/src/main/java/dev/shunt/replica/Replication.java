package dev.shunt.replica;

import dev.shunt.loop.Futures;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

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

    /** In periods of grace, which makes about 30 s. */
    private static final int MOST_TURNS = 75;

    /** A node that has not answered after so many gets one rival. */
    private static final int TURNS_ALONE = 3;

    private final Function<NodeId, CompletableFuture<Receipt>> send;
    private final Consumer<Runnable> afterGrace;
    private final Map<NodeId, CompletableFuture<Receipt>> furtherReceipts = new ConcurrentHashMap<>();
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
        this.afterGrace = afterGrace;
        followers.all().forEach(follower -> receipts.put(follower, send.apply(follower)));
        durable = CompletableFuture.allOf(receipts.values().toArray(CompletableFuture[]::new));
        receipts.forEach((follower, answer) -> {
            var _ = answer.thenAccept(receipt -> {
                noteThirdCopy();
                if (receipt == Receipt.ALL && followers.sufficient().contains(follower) && !durable.isDone()) {
                    afterGrace.accept(() -> durable.complete(null));
                }
            });
        });
        Runnable seekThirdCopy = () -> followers
                .thirdCopyOn()
                .ifPresentOrElse(nodes -> insist(new ArrayDeque<>(nodes), 0), () -> turnTo(followers.spare()));
        if (receipts.size() < ClusterShape.REPLICAS - 1) {
            seekThirdCopy.run();
        } else {
            var _ = durable.thenRun(seekThirdCopy);
        }
    }

    /** Asks one node after another, and those that failed again. Meanwhile epochs go on, and the log keeps their writes. */
    private void insist(Deque<NodeId> nodes, int turn) {
        if (hasThirdCopy() || (durable.isDone() && holders().isEmpty())) {
            // Without a second replica the coordinator gives the checkpoint up, which must not wait.
            thirdCopy.complete(null);
            return;
        }
        long underWay = furtherReceipts.values().stream()
                .filter(receipt -> !receipt.isDone())
                .count();
        boolean isOver = turn >= MOST_TURNS;
        if (isOver && underWay == 0 && receipts.values().stream().allMatch(CompletableFuture::isDone)) {
            thirdCopy.completeExceptionally(new SqlException(
                    SqlState.CLUSTER_UNAVAILABLE,
                    "none of %s could keep the third copy of a checkpoint"
                            .formatted(new TreeSet<>(furtherReceipts.keySet()))));
            return;
        }
        if (!isOver && (underWay == 0 || (underWay == 1 && turn % TURNS_ALONE == 0))) {
            nodes.stream().filter(this::canBeAsked).findFirst().ifPresent(node -> {
                nodes.remove(node);
                nodes.addLast(node);
                furtherReceipts.put(node, send.apply(node));
                var _ = furtherReceipts.get(node).thenRun(this::noteThirdCopy);
            });
        }
        afterGrace.accept(() -> insist(nodes, turn + 1));
    }

    private boolean canBeAsked(NodeId node) {
        CompletableFuture<Receipt> last = furtherReceipts.getOrDefault(node, receipts.get(node));
        return last == null || (last.isDone() && last.join() == Receipt.NOTHING);
    }

    private void noteThirdCopy() {
        if (hasThirdCopy()) {
            thirdCopy.complete(null);
        }
    }

    /** With under five voters the log has only two copies itself, so two will do if the spare fails. */
    private void turnTo(Optional<NodeId> spare) {
        var _ = spare.filter(_ -> !hasThirdCopy())
                .map(send)
                .orElseGet(() -> CompletableFuture.completedFuture(Receipt.NOTHING))
                .thenRun(() -> thirdCopy.complete(null));
    }

    private boolean hasThirdCopy() {
        return Stream.concat(receipts.values().stream(), furtherReceipts.values().stream())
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
