package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.topology.NodeId;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ShardRepliesTest {
    private static final NodeId NODE = new NodeId(1);

    private final CompletableFuture<String> reply = new CompletableFuture<>();

    @Test
    void aNodeWhoseShardsHaveMovedIsNotWaitedFor() {
        assertThatThrownBy(() -> ShardReplies.await(NODE, reply, NODE::equals))
                .isInstanceOf(ExecutionException.class)
                .hasMessageContaining("its shards have moved");
    }

    @Test
    void aSnapshotStaysWithARelievedNodeUntilItHasWaitedLongInAll() throws InterruptedException, ExecutionException {
        Predicate<NodeId> givesUpOn = ShardReplies.withPatience(NODE::equals);

        assertThat(answeredAtLook(25, givesUpOn)).isEqualTo("rows");
        assertThatThrownBy(() -> answeredAtLook(25, givesUpOn)).hasMessageContaining("its shards have moved");
    }

    @Test
    void aLongScanWhileAllWasWellUsesNoPatience() throws InterruptedException, ExecutionException {
        var relieved = new HashSet<NodeId>();
        var patience = ShardReplies.patienceOfScans(relieved::contains);
        assertThat(answeredAtLook(39, patience.apply(Set.of(NODE)))).isEqualTo("rows");

        relieved.add(NODE);

        assertThat(answeredAtLook(25, patience.apply(Set.of(NODE)))).isEqualTo("rows");
        assertThatThrownBy(() -> answeredAtLook(25, patience.apply(Set.of(NODE))))
                .hasMessageContaining("its shards have moved");
    }

    private static String answeredAtLook(int look, Predicate<NodeId> givesUpOn)
            throws InterruptedException, ExecutionException {
        var late = new CompletableFuture<String>();
        var looks = new AtomicInteger();
        return ShardReplies.await(NODE, late, node -> {
            if (looks.incrementAndGet() == look) {
                late.complete("rows");
            }
            return givesUpOn.test(node);
        });
    }

    @Test
    void oneThatIsOnlyLateIsWaitedFor() throws InterruptedException, ExecutionException {
        assertThat(ShardReplies.await(NODE, reply, _ -> !reply.complete("rows")))
                .isEqualTo("rows");
    }
}
