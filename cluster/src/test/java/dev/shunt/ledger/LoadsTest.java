package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.codec.Codec;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.topology.ShardId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadsTest {
    private static final long TERM = 1;
    private static final StoreId TABLE = new StoreId(1);
    private static final NodeId LEAVING = new NodeId(3);
    private static final List<NodeId> STAYING_HOLDERS = List.of(new NodeId(0), new NodeId(1));
    private static final List<NodeId> ONE_HOLDER_LEAVING = List.of(new NodeId(0), LEAVING);
    private static final ClusterShape DRAINING = new ClusterShape(
                    IntStream.range(0, 4)
                            .mapToObj(node -> new Peer(new NodeId(node), "host-" + node, "address", 1 + node))
                            .toList(),
                    1)
            .with(LEAVING, MembershipState.DRAINING);

    private final Ledger ledger = LedgerTest.newLedger();
    private long sequence;

    @Test
    void anAbandonedLoadCannotCommitOrBeOpenedAgainAsItsFilesMayBeGone() {
        apply(new Step.OpenLoad(1));
        assertThat(ledger.loads().keptFiles().keeps(new LoadFile.Name(1, 0))).isTrue();
        apply(new Step.AbandonLoad(1));

        assertThat(ledger.loads().keptFiles().keeps(new LoadFile.Name(1, 0))).isFalse();
        assertThat(ledger.loads().keptFiles().keeps(new LoadFile.Name(2, 0))).isTrue();
        assertThat(apply(new Step.OpenLoad(1)).applied()).isFalse();
        assertThat(commitLoad(STAYING_HOLDERS)).isEqualTo(new Outcome.LoadLost());
    }

    @Test
    void aNodeIsNotRemovedWhileACommittedLoadNeedsItsCopy() {
        apply(new Step.OpenLoad(1));
        apply(new Step.Reshape(DRAINING));
        assertThat(commitLoad(ONE_HOLDER_LEAVING)).isInstanceOf(Outcome.Committed.class);

        assertThat(apply(new Step.Reshape(DRAINING.with(LEAVING, MembershipState.REMOVED)))
                        .applied())
                .isFalse();
    }

    @Test
    void aLoadThatNeedsARemovedNodesCopyDoesNotCommit() {
        apply(new Step.OpenLoad(1));
        apply(new Step.Reshape(DRAINING));
        apply(new Step.Reshape(DRAINING.with(LEAVING, MembershipState.REMOVED)));

        assertThat(commitLoad(ONE_HOLDER_LEAVING)).isEqualTo(new Outcome.LoadLost());
    }

    @Test
    void aWriteBeforeALoadIsPublishedWithoutWaitingForIt() {
        commitRow(KeysRead.NONE);
        apply(new Step.OpenLoad(1));
        commitLoad(STAYING_HOLDERS);

        Stretch first = ledger.writes()
                .workAfter(CommitPoint.START, 150, Long.MAX_VALUE)
                .orElseThrow()
                .writes();
        Stretch second = ledger.writes()
                .workAfter(first.end(), 150, Long.MAX_VALUE)
                .orElseThrow()
                .writes();

        assertThat(List.of(first.rows(), second.rows())).containsExactly(1L, 200L);
        assertThat(List.of(first.endsTransaction(), second.endsTransaction())).containsExactly(true, false);
    }

    @Test
    void aLoadWithoutHashesConflictsWithReadersOfAnyKeyWithinItsBounds() {
        apply(new Step.OpenLoad(1));
        commitLoad(STAYING_HOLDERS, keys(false, 10, 20));
        assertThat(commitRow(read(TABLE, 15))).isEqualTo(new Outcome.Conflict());
        assertThat(commitRow(read(TABLE, 21))).isInstanceOf(Outcome.Committed.class);
        assertThat(commitRow(read(new StoreId(2), 15))).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aLoadWithHashesConflictsOnlyWithReadersOfItsKeys() {
        apply(new Step.OpenLoad(1));
        commitLoad(STAYING_HOLDERS, keys(true, 10, 20));
        assertThat(commitRow(read(TABLE, 20))).isEqualTo(new Outcome.Conflict());
        assertThat(commitRow(read(TABLE, 15))).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void onlyADeletionAsksForARecountAndTheLoadCanThenBeSentAgain() {
        apply(new Step.OpenLoad(1));
        var overwrite = new ChangeBlock.Builder();
        overwrite.add(new RowChange(TABLE, new byte[] {1}, new byte[] {1}));
        commit(overwrite.build(), deleting(keys(true), KeysRead.NONE, Optional.empty()));
        assertThat(commit(ChangeBlock.EMPTY, deleting(keys(true, 1), read(TABLE, 1), Optional.empty())))
                .isInstanceOf(Outcome.Committed.class);

        var load = Optional.of(new LoadManifest(1, keys(false, 1), List.of(List.of())));
        assertThat(commit(ChangeBlock.EMPTY, deleting(keys(true, 1), read(TABLE, 1), load)))
                .isEqualTo(new Outcome.Recount());
        assertThat(commit(ChangeBlock.EMPTY, deleting(keys(true, 2), read(TABLE, 2), load)))
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aCountedRowThatIsKnownToHaveBeenDeletedIsNotCountedAgain() {
        reachLevelFive();
        commit(ChangeBlock.EMPTY, deleting(keys(true, 1), KeysRead.NONE, Optional.empty()));

        assertThat(commit(ChangeBlock.EMPTY, deleting(keys(true, 1), read(TABLE, 1), Optional.empty())))
                .isEqualTo(new Outcome.Conflict());
    }

    @Test
    void oneWithinAPurgesBoundsIsCountedAgainUnlessItsKeyWasWrittenSince() {
        reachLevelFive();
        commit(ChangeBlock.EMPTY, deleting(keys(false, 0, 9), KeysRead.NONE, Optional.empty()));
        WritePart.Conditions counted = deleting(keys(true, 1), read(TABLE, 1), Optional.empty());
        assertThat(commit(ChangeBlock.EMPTY, counted)).isEqualTo(new Outcome.Recount());

        commitRow(KeysRead.NONE);
        assertThat(commit(ChangeBlock.EMPTY, counted)).isEqualTo(new Outcome.Conflict());
    }

    @Test
    void countsThatAreTooManyToListAreCountedAgainAndThenAskedForByKey() {
        reachLevelFive();
        commit(ChangeBlock.EMPTY, deleting(keys(true, 1), KeysRead.NONE, Optional.empty()));
        var wholeTable = new KeysRead.OfTable(KeyBounds.ofWholeTable(TABLE), CommitPoint.START, false);
        WritePart.Conditions counted = deleting(
                keys(false, 0, 9), new KeysRead(List.of(wholeTable), new long[0], new long[0]), Optional.empty());
        commitRow(KeysRead.NONE);
        assertThat(commit(ChangeBlock.EMPTY, counted)).isEqualTo(new Outcome.Recount());
        assertThat(ledger.writes().mayHaveBeenReplaced(read(TABLE, 1))).isTrue();
        assertThat(ledger.writes().mayHaveBeenReplaced(read(TABLE, 2))).isFalse();
    }

    @Test
    void aPurgeMayItselfHavePutAnotherRowInThePlaceOfACountedOne() {
        reachLevelFive();
        apply(new Step.OpenLoad(1));
        var load = Optional.of(new LoadManifest(1, keys(true, 0, 1, 1, 9), List.of(List.of())));
        commit(ChangeBlock.EMPTY, deleting(keys(false, 0, 9), KeysRead.NONE, load));
        assertThat(commit(ChangeBlock.EMPTY, deleting(keys(true, 1), read(TABLE, 1), Optional.empty())))
                .isEqualTo(new Outcome.Conflict());
        assertThat(commit(ChangeBlock.EMPTY, deleting(keys(true, 2), read(TABLE, 2), Optional.empty())))
                .isEqualTo(new Outcome.Recount());
    }

    /** The merged deletions have the point of their last, which is later than that of the new row. */
    @Test
    void aRowThatWasReplacedLongAgoIsNotCountedAgain() {
        reachLevelFive();
        commit(ChangeBlock.EMPTY, deleting(keys(true, 1), KeysRead.NONE, Optional.empty()));
        commitRow(KeysRead.NONE);
        for (int i = 0; i < 1 << 16; i++) {
            commit(ChangeBlock.EMPTY, deleting(keys(true, 2), KeysRead.NONE, Optional.empty()));
        }
        assertThat(commit(ChangeBlock.EMPTY, deleting(keys(true, 1), read(TABLE, 1), Optional.empty())))
                .isEqualTo(new Outcome.Conflict());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheKeysThatALoadMayHaveAreUnknownUntilItIsComputed(boolean withHashes) {
        apply(new Step.OpenLoad(1));
        commitLoad(STAYING_HOLDERS, keys(withHashes, 10, 20));
        commitRow(KeysRead.NONE);
        assertThat(ledger.loads().mayHaveBeenLoaded(read(TABLE, 10))).isTrue();
        assertThat(ledger.loads().mayHaveBeenLoaded(read(TABLE, 15))).isEqualTo(!withHashes);
        assertThat(ledger.loads().mayHaveBeenLoaded(read(TABLE, 1))).isFalse();
        assertThat(ledger.loads().mayHaveBeenLoaded(read(new StoreId(2), 10))).isFalse();
    }

    private void reachLevelFive() {
        apply(new Step.Reshape(DRAINING));
        apply(new Step.Reshape(DRAINING.atFeatureLevel(5)));
    }

    private static WritePart.Conditions deleting(KeysWritten keys, KeysRead counted, Optional<LoadManifest> load) {
        return new WritePart.Conditions(
                new long[0], KeysRead.NONE, Optional.empty(), load, new Deletions(keys, counted, Optional.empty()));
    }

    private static KeysWritten keys(boolean withHashes, int... keys) {
        var written = new KeysWritten.Builder(keys.length);
        Arrays.stream(keys).forEach(key -> written.add(RowChange.delete(TABLE, new byte[] {(byte) key})));
        return written.build(withHashes);
    }

    private static KeysRead read(StoreId table, int key) {
        var reads = new KeysRead.Builder();
        reads.add(new Write.KeyRead(table, new byte[] {(byte) key}, CommitPoint.START));
        return reads.build();
    }

    private Outcome commitLoad(List<NodeId> holders) {
        return commitLoad(holders, keys(false, 1));
    }

    /** Three slices of 100 rows. */
    private Outcome commitLoad(List<NodeId> holders, KeysWritten keys) {
        List<List<LoadFile>> slices = IntStream.range(0, 3)
                .mapToObj(number -> List.of(
                        new LoadFile(new LoadFile.Name(1, number), 100, 1_000, 0, List.of(new ShardId(0)), holders)))
                .toList();
        var manifest = Optional.of(new LoadManifest(1, keys, slices));
        return commit(
                ChangeBlock.EMPTY, new WritePart.Conditions(new long[0], KeysRead.NONE, Optional.empty(), manifest));
    }

    private Outcome commitRow(KeysRead reads) {
        var block = new ChangeBlock.Builder();
        block.add(RowChange.delete(TABLE, new byte[] {1}));
        return commit(block.build(), new WritePart.Conditions(new long[0], reads));
    }

    private Outcome commit(ChangeBlock changes, WritePart.Conditions conditions) {
        var part = new WritePart(new WritePart.Id(9, ++sequence), sequence, 0, 0, changes, Optional.of(conditions));
        return ((WriteResult.Decided)
                        apply(new Step.AcceptWrites(List.of(part))).writes().getFirst())
                .outcome();
    }

    private Verdict apply(Step step) {
        return Codec.decode(ledger.apply(TERM, new Entry(TERM, step).encode()), Verdict.class);
    }
}
