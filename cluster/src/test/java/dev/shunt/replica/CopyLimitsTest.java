package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.codec.Codec;
import dev.shunt.replica.files.Offer;
import dev.shunt.trace.files.RunFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CopyLimitsTest {
    private static final long ALL_ROOM = Long.MAX_VALUE / 4;

    @TempDir
    Path folder;

    @Test
    void aSourceSendsOnlyAFewWholeCopiesAtOnce() {
        try (Rig rig = withOneReplica()) {
            var reading = new CompletableFuture<Void>();
            rig.network.tamperWithReplies("replica.read", reply -> reading.thenCompose(_ -> reply));
            List<CompletableFuture<Void>> repairs = Stream.generate(
                            () -> rig.node(B).repair(SHARD, A))
                    .limit(CopyLimits.SENT_AT_ONCE + 1)
                    .toList();

            assertThatThrownBy(CompletableFuture.anyOf(repairs.toArray(new CompletableFuture<?>[0]))::join)
                    .hasCauseInstanceOf(CopyPostponedException.class);
            reading.complete(null);
            assertThat(repairs)
                    .filteredOn(repair ->
                            repair.handle((_, failure) -> failure == null).join())
                    .hasSize(CopyLimits.SENT_AT_ONCE);
            rig.node(Rig.C).repair(SHARD, A).join();
            assertThat(rig.node(Rig.C).holds(SHARD, rig.recorded)).isTrue();
        }
    }

    @Test
    void aCopyThatDoesNotFitIsNotBegun() {
        try (Rig rig = withOneReplica()) {
            rig.network.tamperWithReplies("replica.export", reply -> reply.thenApply(CopyLimitsTest::enlarged));
            assertThatThrownBy(rig.node(B).repair(SHARD, A)::join).hasCauseInstanceOf(CopyPostponedException.class);

            rig.network.tamperWithReplies("replica.export", UnaryOperator.identity());
            rig.node(B).repair(SHARD, A).join();
            assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue();
        }
    }

    @Test
    void aThirdCopyLeavesTheRoomOfAMigrationButASecondTakesIt() {
        try (Rig rig = withOneReplica()) {
            rig.node(B).reserveForMigrations(ALL_ROOM);
            rig.node(B).markThirdCopies(Set.of(SHARD));
            assertThatThrownBy(rig.node(B).repair(SHARD, A)::join).hasCauseInstanceOf(CopyPostponedException.class);

            rig.write(100, 200);
            rig.checkpoint(B);
            assertThat(rig.names(B)).isEmpty();

            rig.node(B).markThirdCopies(Set.of());
            rig.node(B).repair(SHARD, A).join();
            assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue();
        }
    }

    @Test
    void aThirdCopyIsGivenUpWithItsFilesWhenItsRoomGoes() {
        try (Rig rig = withOneReplica()) {
            rig.write(100, 110);
            rig.checkpoint();
            rig.node(B).markThirdCopies(Set.of(SHARD));
            rig.network.watchRequests("replica.read", _ -> {
                if (!rig.names(B).isEmpty()) {
                    rig.node(B).reserveForMigrations(ALL_ROOM);
                }
            });

            assertThatThrownBy(rig.node(B).repair(SHARD, A)::join).hasCauseInstanceOf(CopyPostponedException.class);
            assertThat(rig.names(B)).isEmpty();

            rig.network.watchRequests("replica.read", _ -> {});
            rig.node(B).reserveForMigrations(0);
            rig.node(B).repair(SHARD, A).join();
            Rig.assertRows(rig.lead(B), Rig.SPACE, 110);
        }
    }

    private Rig withOneReplica() {
        var rig = new Rig(folder, 4 << 20);
        rig.write(0, 100);
        rig.checkpoint();
        return rig;
    }

    private static byte[] enlarged(byte[] reply) {
        Repairs.Offered offered = Codec.decode(reply, Repairs.Offered.class);
        Offer huge = offer(offered.offer().orElseThrow().id(), Long.MAX_VALUE / 2);
        return Codec.encode(
                new Repairs.Offered(Optional.of(huge), offered.manifests(), offered.installed(), offered.whole()));
    }

    private static Offer offer(long id, long bytes) {
        return new Offer(id, List.of(new RunFile("file", bytes, 0)));
    }
}
