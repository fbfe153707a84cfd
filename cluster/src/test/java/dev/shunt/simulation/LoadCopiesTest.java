package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.Database.Outcome;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.gateway.EventDrivenGateway;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.WritePart;
import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Disks fail while a load is open, which storms do to one disk at most. */
class LoadCopiesTest {
    private static final StoreId TABLE = new StoreId(1);

    private final Rehearsal rehearsal = new Rehearsal(1);
    private final SimulatedCluster cluster = rehearsal.cluster;

    @Test
    void aFileThatIsLeftWithOneCopyIsCopiedAgainBeforeTheCommit() {
        LoadFile file = rehearsal.await(loadAndLose(2)).files().findFirst().orElseThrow();

        assertThat(file.holders())
                .hasSize(3)
                .allMatch(node -> cluster.disk(node).loadFiles().containsKey(file.name()));
    }

    @Test
    void aLoadThatHasLostEveryCopyOfAFileFails() {
        assertThat(failureOf(loadAndLose(3)))
                .hasCauseInstanceOf(SqlException.class)
                .hasMessageContaining("not committed");
    }

    @Test
    void copiesThatAreDamagedBeforeTheCommitAreMadeAgain() {
        LoadFile file = rehearsal
                .await(loadAnd(2, LoadCopiesTest::damage))
                .files()
                .findFirst()
                .orElseThrow();

        assertThat(file.holders())
                .hasSize(3)
                .allMatch(node -> file.matches(cluster.disk(node).loadFiles().get(file.name())));
    }

    @Test
    void aLoadWhoseCopiesAreAllDamagedFails() {
        assertThat(failureOf(loadAnd(3, LoadCopiesTest::damage))).hasMessageContaining("not committed");
    }

    @Test
    void soItDoesIfTheyAreReadSlowly() {
        cluster.network.stall(new Endpoint<>("check-files", Object.class, Void.class), Duration.ofSeconds(3));
        assertThat(failureOf(loadAnd(3, LoadCopiesTest::damage))).hasMessageContaining("not committed");
    }

    private static void damage(Map<LoadFile.Name, byte[]> files) {
        files.replaceAll((_, bytes) -> new byte[bytes.length]);
    }

    @Test
    void aLoadThatOnlyOneNodeCanFlushFails() {
        CompletableFuture<LoadManifest> load = cluster.member(new NodeId(0))
                .client()
                .gateway()
                .withLoad(1_000, upload -> {
                    upload.add(RowChange.delete(TABLE, new byte[] {1}));
                    cluster.nodes().stream()
                            .skip(1)
                            .forEach(node -> cluster.disk(node).setFull(true));
                    return upload.finish();
                });

        assertThat(failureOf(load)).hasMessageContaining("disk is full");
    }

    @Test
    void aLoadDoesNotWaitForACopyThatItCanDoWithout() {
        var hung = new NodeId(2);
        cluster.network
                .at(hung)
                .serve(new Endpoint<>("store-file", Object.class, Void.class), (_, _) -> new CompletableFuture<>());

        LoadManifest load = cluster.world.await("the load's files", Rehearsal.FRESHNESS, loadAndLose(0));

        assertThat(load.files().toList())
                .singleElement()
                .satisfies(file -> assertThat(file.holders()).hasSize(2).doesNotContain(hung));
    }

    @Test
    void withFiveVotersAnotherNodeTakesTheThirdCopyOfOneThatHangs() {
        var five = new Rehearsal(1, Setup.steady().withNodes(5).withShards(1), Definition.PLAIN);
        NodeId hung = five.cluster.state().generation().leaders().getFirst();
        five.cluster
                .network
                .at(hung)
                .serve(new Endpoint<>("store-file", Object.class, Void.class), (_, _) -> new CompletableFuture<>());

        LoadManifest load = five.await(five.cluster
                .member(new NodeId((hung.number() + 1) % 5))
                .client()
                .gateway()
                .withLoad(1_000, upload -> {
                    upload.add(RowChange.delete(TABLE, new byte[] {1}));
                    return upload.finish();
                }));

        assertThat(load.files().findFirst().orElseThrow().holders()).hasSize(3).doesNotContain(hung);
    }

    @Test
    void copiesThatAreLostWhileTheCommitWaitsAreMadeAgain() {
        assertThat(commitAfterLosing(2)).isInstanceOf(Outcome.Committed.class);
        LoadFile file = cluster.log.witness().loads().files().getFirst();
        assertThat(file.holders())
                .hasSize(3)
                .allMatch(node -> cluster.disk(node).loadFiles().containsKey(file.name()));
    }

    @Test
    void ifAllAreLostThenNothingIsCommitted() {
        assertThat(commitAfterLosing(3)).isInstanceOf(Outcome.LoadLost.class);
    }

    private Outcome commitAfterLosing(int copies) {
        EventDrivenGateway gateway = cluster.member(new NodeId(0)).client().gateway();
        return rehearsal.await(gateway.withLoad(1_000, upload -> {
            upload.add(RowChange.delete(TABLE, new byte[] {1}));
            return upload.finish().thenCompose(load -> {
                cluster.nodes().stream()
                        .limit(copies)
                        .forEach(node -> cluster.disk(node).loadFiles().clear());
                WritePart.Id id = gateway.begin();
                cluster.audits.writes().sent(id, List.of(), 1);
                return gateway.commit(
                        id,
                        List.of(ChangeBlock.EMPTY),
                        new WritePart.Conditions(new long[0], KeysRead.NONE, Optional.empty(), Optional.of(load)));
            });
        }));
    }

    private CompletableFuture<LoadManifest> loadAndLose(int copies) {
        return loadAnd(copies, Map::clear);
    }

    private CompletableFuture<LoadManifest> loadAnd(int copies, Consumer<Map<LoadFile.Name, byte[]>> harm) {
        return cluster.member(new NodeId(0)).client().gateway().withLoad(1_000, upload -> {
            upload.add(RowChange.delete(TABLE, new byte[] {1}));
            return upload.sendSlice().thenCompose(_ -> {
                cluster.nodes().stream()
                        .limit(copies)
                        .forEach(node -> harm.accept(cluster.disk(node).loadFiles()));
                return upload.finish();
            });
        });
    }

    private Throwable failureOf(CompletableFuture<LoadManifest> load) {
        return rehearsal.await(load.handle((_, failure) -> failure));
    }
}
