package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.ShardId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThinNetworkTest {
    private static final int SHARDS = 24;

    @TempDir
    Path folder;

    /** The pause is the fault: it is longer than the 10 s that a small file used to have, whatever shared its link. */
    @Test
    void filesThatShareALinkTakeTurnsAndAreWaitedFor() throws InterruptedException {
        try (var rig = new Rig(folder, 64 << 20)) {
            var linkIsFree = new CompletableFuture<Void>();
            var asked = new AtomicInteger();
            rig.network.tamperWithReplies("replica.read", reply -> {
                asked.incrementAndGet();
                return linkIsFree.thenCompose(_ -> reply);
            });
            var saves = new ArrayList<CompletableFuture<ShardReplicas.Save>>();
            for (int number = 100; number < 100 + SHARDS; number++) {
                var shard = new ShardId(number);
                ShardState state = rig.node(A).lead(shard, CheckpointId.ORIGIN).join();
                state.put(Rig.SPACE, Map.of());
                state.seal().close();
                saves.add(rig.node(A).save(shard, CheckpointId.ORIGIN, new CheckpointId(1, 1), Set.of(B)));
            }
            eventually(() -> assertThat(asked.get()).isPositive());
            Thread.sleep(11_000);
            int askedAtOnce = asked.get();
            linkIsFree.complete(null);

            assertThat(saves)
                    .allSatisfy(save -> assertThat(save.join().holders()).containsExactly(A, B));
            assertThat(askedAtOnce).isLessThan(SHARDS);
        }
    }
}
