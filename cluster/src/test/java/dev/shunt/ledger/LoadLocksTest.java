package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.codec.Codec;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What the ledger lets commit beside a large load that has twins. The load writes the keys 10 and 20. */
class LoadLocksTest {
    private static final long TERM = 1;
    private static final long LOAD = 1;
    private static final StoreId TABLE = new StoreId(1);
    private static final WriteResult BEHIND = new WriteResult.NotTaken(WriteResult.Reason.BEHIND);

    private Ledger ledger = LedgerTest.newLedger();
    private long sequence;

    @Test
    void aKeyWithinTheBoundsIsTakenOnlyIfItWasClearedAgainstThisLoad() throws IOException {
        commitLoad(Optional.empty());
        restart();

        assertCommitted(send(part(KeysRead.NONE, 21)));
        WritePart between = part(KeysRead.NONE, 15);
        assertThat(send(between)).isEqualTo(BEHIND);
        assertThat(send(between, new Step.Cleared(between.transaction(), LOAD + 1)))
                .isEqualTo(BEHIND);
        assertCommitted(send(between, new Step.Cleared(between.transaction(), LOAD)));
    }

    @Test
    void aPieceThatWasStagedBeforeTheLoadCounts() {
        var id = new WritePart.Id(8, 1);
        send(new WritePart(id, 1, 0, 0, block(10), Optional.empty()));
        commitLoad(Optional.empty());
        var last = new WritePart(
                id, 1, 1, 0, block(30), Optional.of(new WritePart.Conditions(new long[0], KeysRead.NONE)));

        assertThat(send(last)).isEqualTo(BEHIND);
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));
        assertCommitted(send(last));
    }

    @Test
    void whatWasReadFromATwinConflictsWithTheLoadThoughItsPointIsLater() {
        commitLoad(Optional.empty());
        CommitPoint midLoad = ledger.committed();
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));

        assertThat(send(part(read(20, midLoad), 20))).isEqualTo(new WriteResult.Decided(new Outcome.Conflict()));
        assertCommitted(send(part(read(20, ledger.committed()), 20)));
    }

    @Test
    void theLaterRowsOfTheSameSourceWait() {
        commitLoad(Optional.of(new SourceOffset("feed", 1, "")));

        assertThat(send(part(block(30), Optional.of(new SourceOffset("feed", 2, "")), Optional.empty())))
                .isEqualTo(BEHIND);
        assertCommitted(send(part(block(30), Optional.of(new SourceOffset("other", 1, "")), Optional.empty())));
        assertCommitted(send(part(block(), Optional.of(new SourceOffset("feed", 2, "")), Optional.empty())));
    }

    @Test
    void aReservationLocksAllWithinItsBoundsUntilItIsAbandoned() {
        apply(new Step.OpenLoad(LOAD));
        apply(new Step.ReserveLoad(LOAD, KeysWritten.of(block(10, 20)).bounds()));
        WritePart between = part(KeysRead.NONE, 15);

        assertThat(send(between)).isEqualTo(BEHIND);
        apply(new Step.AbandonLoad(LOAD));
        assertCommitted(send(between));
    }

    @Test
    void aBlindWriteGoesOnAndItsLastVersionIsAppliedAgainAfterTheLoad() throws IOException {
        reachLevelFive();
        commitLoad(Optional.empty());
        assertCommitted(send(insertion(10, 1)));
        assertCommitted(send(insertion(20, 2)));
        restart();
        assertCommitted(send(insertion(10, 3)));
        assertCommitted(send(insertion(21, 4)));
        assertThat(send(part(read(20, ledger.committed()), 20))).isEqualTo(BEHIND);

        assertThat(rowsAppliedAgain()).containsExactly(3, 2);
    }

    @Test
    void oneIsNotAppliedAgainOverALaterWriteThatWasCleared() {
        reachLevelFive();
        commitLoad(Optional.empty());
        assertCommitted(send(insertion(14, 1)));
        assertCommitted(send(insertion(15, 2)));
        WritePart small = insertion(14, 3);
        assertCommitted(send(small, new Step.Cleared(small.transaction(), LOAD)));
        apply(new Step.OpenLoad(LOAD + 1));
        WritePart load = part(
                block(),
                Optional.empty(),
                Optional.of(new LoadManifest(LOAD + 1, KeysWritten.of(block(15)), List.of(List.of()))));
        assertCommitted(send(load, new Step.Cleared(load.transaction(), LOAD)));

        assertThat(rowsAppliedAgain()).isEmpty();
    }

    @Test
    void aReservationLetsBlindWritesGoOnButNoDeletions() {
        reachLevelFive();
        apply(new Step.OpenLoad(LOAD));
        apply(new Step.ReserveLoad(LOAD, KeysWritten.of(block(5, 20)).bounds()));
        assertCommitted(send(insertion(5, 1)));
        assertCommitted(send(insertion(10, 2)));
        assertThat(send(part(KeysRead.NONE, 15))).isEqualTo(BEHIND);
        commitLoad(Optional.empty());
        assertCommitted(send(insertion(5, 3)));

        assertThat(rowsAppliedAgain()).containsExactly(2);
    }

    private void reachLevelFive() {
        var shape = new ClusterShape(List.of(new Peer(new NodeId(0), "host", "address", 1)), 1);
        apply(new Step.Reshape(shape));
        apply(new Step.Reshape(shape.atFeatureLevel(5)));
    }

    private WritePart insertion(int key, int row) {
        var block = new ChangeBlock.Builder();
        block.add(new RowChange(TABLE, new byte[] {(byte) key}, new byte[] {(byte) row}));
        return part(block.build(), Optional.empty(), Optional.empty());
    }

    /** Ends the load, and gives what follows its one file. */
    private List<Integer> rowsAppliedAgain() {
        CommitPoint before = ledger.committed();
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));
        assertThat(ledger.loads().hasLargeLoad()).isFalse();
        return ledger.writes().portionsAfter(before).orElseThrow().stream()
                .dropWhile(portion -> portion.files().isEmpty())
                .map(Portion::changes)
                .<RowChange>mapMulti(ChangeBlock::forEach)
                .map(change -> (int) change.row()[0])
                .toList();
    }

    private void commitLoad(Optional<SourceOffset> offset) {
        apply(new Step.OpenLoad(LOAD));
        var file = new LoadFile(new LoadFile.Name(LOAD, 0), 200, 1, 0, List.of(), List.of(new NodeId(0)));
        var keys = new KeysWritten(KeysWritten.of(block(10, 20)).bounds(), Optional.empty());
        assertCommitted(send(part(block(), offset, Optional.of(new LoadManifest(LOAD, keys, List.of(List.of(file)))))));
    }

    private void restart() throws IOException {
        var bytes = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(bytes);
        ledger = LedgerTest.newLedger();
        ledger.restore(new ByteArrayInputStream(bytes.toByteArray()));
    }

    private static void assertCommitted(WriteResult result) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        WriteResult.Decided.class,
                        decided -> assertThat(decided.outcome()).isInstanceOf(Outcome.Committed.class));
    }

    private static KeysRead read(int key, CommitPoint at) {
        var reads = new KeysRead.Builder();
        reads.add(new Write.KeyRead(TABLE, new byte[] {(byte) key}, at));
        return reads.build();
    }

    private WritePart part(KeysRead reads, int key) {
        return part(block(key), new WritePart.Conditions(new long[0], reads));
    }

    private WritePart part(ChangeBlock changes, Optional<SourceOffset> offset, Optional<LoadManifest> load) {
        return part(changes, new WritePart.Conditions(new long[0], KeysRead.NONE, offset, load));
    }

    private WritePart part(ChangeBlock changes, WritePart.Conditions conditions) {
        return new WritePart(new WritePart.Id(9, ++sequence), 1, 0, 0, changes, Optional.of(conditions));
    }

    private WriteResult send(WritePart part, Step.Cleared... cleared) {
        return apply(new Step.AcceptWrites(List.of(part), 200, List.of(cleared)))
                .writes()
                .getFirst();
    }

    private Verdict apply(Step step) {
        return Codec.decode(ledger.apply(TERM, new Entry(TERM, step).encode()), Verdict.class);
    }

    private static ChangeBlock block(int... keys) {
        var block = new ChangeBlock.Builder();
        Arrays.stream(keys).forEach(key -> block.add(RowChange.delete(TABLE, new byte[] {(byte) key})));
        return block.build();
    }
}
