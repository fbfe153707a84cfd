package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.C;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.trace.RunStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checkpoints go on without the third replica, and then the other two lose their disks. */
class ThirdCopyTest {
    private static final NodeId SPARE = new NodeId(3);
    private static final NodeId NEXT_SPARE = new NodeId(4);

    private Rig rig;

    @BeforeEach
    void start(@TempDir Path folder) {
        rig = new Rig(folder, 64 << 20);
        rig.start(SPARE);
        rig.start(NEXT_SPARE);
        rig.write(0, 20_000);
        rig.checkpoint(B, C);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aSpareIsSentNothingWhileBothFollowersKeepUp() {
        var asked = new ArrayList<NodeId>();

        var replication = new Replication(
                followers(SPARE, B, C),
                node -> {
                    asked.add(node);
                    return CompletableFuture.completedFuture(Replication.Receipt.ALL);
                },
                Runnable::run);

        assertThat(replication.enough()).isCompleted();
        assertThat(asked).containsExactly(B, C);
    }

    @Test
    void anAbsentReplicaAndTheSparesHaveAllRowsThoughTheyRestart() {
        rig.stop(C);
        rig.write(20_000, 20_100);
        checkpoint(SPARE, B);
        rig.write(20_100, 20_200);
        checkpoint(NEXT_SPARE, B);
        assertThat(rig.bytes(SPARE) + rig.bytes(NEXT_SPARE)).isLessThan(rig.bytes(A) / 10);

        for (NodeId spare : List.of(SPARE, NEXT_SPARE)) {
            rig.stop(spare);
            rig.start(spare);
            rig.node(spare).install(rig.recorded).join();
        }
        rig.start(C);

        assertThatTheRestHave(20_200);
    }

    @Test
    void aSpareStepsInForAFollowerThatIsLate() {
        var replies = new AtomicInteger();
        rig.network.tamperWithReplies(
                "replica.stage", reply -> replies.incrementAndGet() == 2 ? new CompletableFuture<>() : reply);
        rig.write(20_000, 20_100);
        CheckpointId before = rig.recorded;

        checkpoint(SPARE, B, C);

        assertThat(rig.names(SPARE)).isNotEmpty().isSubsetOf(rig.names(A));
        assertThat(rig.node(SPARE).hasPartAfter(SHARD, before)).isTrue();
    }

    @Test
    void aSpareIsInUseFromWhenAFileGoesAhead() {
        checkpoint(SPARE, B);
        assertThat(rig.node(SPARE).hasPartAfter(SHARD, rig.recorded)).isFalse();

        try (RunStore runs = rig.state.runs()) {
            Rig.build(runs, 20_000, 50_000);

            eventually(() -> assertThat(rig.node(SPARE).hasPartAfter(SHARD, rig.recorded))
                    .isTrue());
        }
    }

    @Test
    void aSpareKeepsOnlyWhatTheLastCheckpointNames() {
        rig.write(20_000, 20_100);
        checkpoint(SPARE, B);
        rig.state.drop(SPACE);
        checkpoint(SPARE, B);

        eventually(() -> assertThat(rig.files(SPARE, ".*(runs|partial)")).isEmpty());
    }

    @Test
    void butGivesNothingUpForACheckpointThatIsNotRecorded() {
        rig.stop(C);
        rig.write(20_000, 20_100);
        checkpoint(SPARE, B);
        checkpoint(NEXT_SPARE, B);
        rig.state.drop(SPACE);
        rig.state.seal().close();
        rig.node(A).save(SHARD, rig.recorded, rig.next(), followers(SPARE, B)).join();
        rig.node(SPARE).install(rig.recorded).join();
        rig.stop(SPARE);
        rig.start(SPARE);

        rig.start(C);
        assertThatTheRestHave(20_100);
    }

    private void assertThatTheRestHave(int rows) {
        rig.stop(A);
        rig.stop(B);
        rig.node(C).install(rig.recorded).join();
        assertThat(rig.node(C).holds(SHARD, rig.recorded)).isFalse();

        rig.salvage(C);

        Rig.assertRows(rig.lead(C), SPACE, rows);
    }

    private void checkpoint(NodeId spare, NodeId... followers) {
        rig.state.seal().close();
        rig.node(A)
                .save(SHARD, rig.recorded, rig.next(), followers(spare, followers))
                .join();
        rig.recordAndInstall();
    }

    private static Followers followers(NodeId spare, NodeId... followers) {
        var all = new TreeSet<>(List.of(followers));
        return new Followers(all, all, Optional.of(spare));
    }
}
