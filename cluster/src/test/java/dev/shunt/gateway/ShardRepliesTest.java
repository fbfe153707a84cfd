package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.topology.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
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
    void oneThatIsOnlyLateIs() throws InterruptedException, ExecutionException {
        assertThat(ShardReplies.await(NODE, reply, _ -> !reply.complete("rows")))
                .isEqualTo("rows");
    }
}
