package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.Json;
import dev.shunt.admin.Milestone;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Estimate;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.coordinator.CoordinatorService;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.SetAside;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Pacing;
import dev.shunt.loop.ThreadLoop;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.Lz4Block;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerTest {
    private static final long TERM = 3;
    private static final long RESERVED_BYTES = 1_000;
    private static final StoreId TABLE = new StoreId(1);
    private static final WritePart.Conditions BLIND = new WritePart.Conditions(new long[0], KeysRead.NONE);
    private static final String ORDERS = "CREATE TABLE orders (id BIGINT PRIMARY KEY, amount INT);";
    private static final String TOTALS =
            "CREATE MATERIALIZED VIEW totals AS SELECT amount, count(*) FROM orders GROUP BY amount;";

    private Ledger ledger = newLedger();

    @Test
    void aStepDecidedInAnotherTermIsVoidAndCounted() {
        begin(ORDERS);
        assertThat(apply(TERM + 1, new Step.Swap(1, 0)).applied()).isFalse();
        assertThat(ledger.state().journal().live().number()).isZero();
        assertThat(ledger.state().journal().running().getFirst().refusedSteps()).isOne();
    }

    @Test
    void aViewThatIsSetAsideKeepsAnImageOfTheClock() {
        startGeneration();
        migrate(ORDERS + TOTALS + "CREATE VIEW seen AS SELECT amount, now() FROM totals;", 1);
        var relations = ledger.state().journal().live().catalog().relations();

        apply(
                TERM,
                new Step.SetAsideStores(relations.get("totals").stores().toList(), SetAside.Cause.HEAVY_WRITE, "", 0));

        assertThat(ledger.setAside()
                        .all()
                        .getFirst()
                        .freeze()
                        .orElseThrow()
                        .images()
                        .keySet())
                .containsExactlyInAnyOrderElementsOf(
                        relations.get(ClockTables.LATEST).stores().distinct().toList());
    }

    @Test
    void aTransactionSentTwiceAppliesOnceAlsoAfterASnapshot() throws IOException {
        WriteResult first = write(part(1, 0, "a", Optional.of(BLIND)));
        restart();
        assertThat(write(part(1, 0, "a", Optional.of(BLIND)))).isEqualTo(first);
        assertThat(ledger.committed()).isEqualTo(new CommitPoint(1));
    }

    @Test
    void aLateCopyOfAForgottenTransactionIsNotApplied() {
        write(part(1, 0, "a", Optional.of(BLIND)));
        write(part(2, 0, "a", Optional.of(BLIND)));
        assertThat(write(part(1, 0, "a", Optional.of(BLIND)))).isInstanceOf(WriteResult.NotTaken.class);
        assertThat(ledger.committed()).isEqualTo(new CommitPoint(2));
    }

    @Test
    void piecesEnterTheBacklogTogetherOrNotAtAll() {
        write(part(1, 0, "a", Optional.empty()));
        assertThat(write(part(1, 2, "c", Optional.of(BLIND)))).isInstanceOf(WriteResult.NotTaken.class);
        assertThat(ledger.committed()).isEqualTo(CommitPoint.START);

        write(part(1, 0, "a", Optional.empty()));
        write(part(1, 1, "b", Optional.empty()));
        write(part(1, 2, "c", Optional.of(BLIND)));
        assertThat(ledger.writes()
                        .workAfter(CommitPoint.START, 2, Long.MAX_VALUE)
                        .orElseThrow()
                        .writes()
                        .endsTransaction())
                .isFalse();
        Stretch whole = ledger.writes()
                .workAfter(CommitPoint.START, 9, Long.MAX_VALUE)
                .orElseThrow()
                .writes();
        assertThat(whole.rows()).isEqualTo(3);
        assertThat(whole.endsTransaction()).isTrue();
    }

    @Test
    void aWriteConflictsOnlyWithLaterWritesOfTheKeysThatItRead() {
        write(part(1, 0, "a", Optional.of(BLIND)));
        write(part(2, 0, "b", Optional.of(BLIND)));
        assertThat(write(part(3, 0, "x", read("b", 1)))).isEqualTo(new WriteResult.Decided(new Outcome.Conflict()));
        assertThat(write(part(4, 0, "x", read("a", 1))))
                .isEqualTo(new WriteResult.Decided(new Outcome.Committed(new CommitPoint(3))));
    }

    @Test
    void ofTwoWritesFromTheSameSourceOffsetOnlyTheFirstCommitsAlsoAfterASnapshot() throws IOException {
        write(part(1, 0, "a", moves(new SourceOffset("feed", 1, "after a"))));
        restart();
        for (long version : List.of(1L, 3L)) {
            assertThat(write(part(1 + version, 0, "z", moves(new SourceOffset("feed", version, "after z")))))
                    .isEqualTo(new WriteResult.Decided(new Outcome.Conflict()));
        }
        assertThat(ledger.committed()).isEqualTo(new CommitPoint(1));
        assertThat(ledger.sourceOffsets()).containsExactly(new SourceOffset("feed", 1, "after a"));

        write(part(5, 0, "b", moves(new SourceOffset("feed", 2, "after b"))));
        assertThat(ledger.committed()).isEqualTo(new CommitPoint(2));
        assertThat(ledger.sourceOffsets()).containsExactly(new SourceOffset("feed", 2, "after b"));
    }

    @Test
    void aRowBehindTheFrontierOfExpiryIsRefusedUnderItsTablesOldNameOrStoreAlsoAfterASnapshot() throws IOException {
        var state = new ExpiryState(0, 0, false, List.of(new ExpiryState.Frontier("events", 7, 100, 0)));
        write(part(1, 0, "a", moves(new SourceOffset(ExpiryState.NAME, 1, Json.write(state)))));
        restart();

        assertThat(write(part(2, 0, "b", oldest("renamed", 7, 99))))
                .isEqualTo(new WriteResult.Decided(new Outcome.Late("renamed", 99, 100)));
        assertThat(write(part(3, 0, "b", oldest("events", 8, 99))))
                .isEqualTo(new WriteResult.Decided(new Outcome.Late("events", 99, 100)));
        assertThat(ledger.committed()).isEqualTo(new CommitPoint(1));
        write(part(4, 0, "b", oldest("events", 7, 100)));
        write(part(5, 0, "b", oldest("other", 8, 0)));
        assertThat(ledger.committed()).isEqualTo(new CommitPoint(3));
    }

    private static Optional<WritePart.Conditions> oldest(String table, int store, long position) {
        return Optional.of(new WritePart.Conditions(
                new long[0],
                KeysRead.NONE,
                Optional.empty(),
                Optional.empty(),
                Deletions.NONE,
                Optional.of(List.of(new WritePart.Oldest(table, store, position)))));
    }

    @Test
    void aSourceOffsetStaysIfItsRowsAreRefused() {
        var stale = new WritePart.Conditions(
                new long[] {42}, KeysRead.NONE, Optional.of(new SourceOffset("feed", 1, "after a")), Optional.empty());
        write(part(1, 0, "a", Optional.of(stale)));
        assertThat(ledger.sourceOffsets()).isEmpty();
    }

    @Test
    void rowsCheckedAgainstAnotherDefinitionAreRefused() {
        var conditions = new WritePart.Conditions(new long[] {42}, KeysRead.NONE);
        assertThat(write(part(1, 0, "a", Optional.of(conditions))))
                .isEqualTo(new WriteResult.Decided(new Outcome.StaleCatalog()));
    }

    @Test
    void aSwapWaitsForACheckpointThatHoldsTheFinishedFills() {
        startGeneration();
        begin(ORDERS);
        apply(TERM, new Step.Swap(1, 0));
        apply(
                TERM,
                new Step.Publish(
                        new Publication(
                                new EpochId(1, 1),
                                CommitPoint.START,
                                1,
                                List.of(),
                                Optional.empty(),
                                List.of(),
                                List.of()),
                        0));
        begin(ORDERS + TOTALS);
        assertThat(apply(TERM, new Step.Swap(2, 0)).applied()).isFalse();

        checkpoint(ledger.state().nextCheckpoint(), false);
        assertThat(apply(TERM, new Step.Swap(2, 0)).applied()).isFalse();

        checkpoint(ledger.state().nextCheckpoint(), true);
        assertThat(apply(TERM, new Step.Swap(2, 0)).applied()).isTrue();
        assertThat(apply(TERM, new Step.RollBack(2, "too late", 0)).applied()).isFalse();
    }

    @Test
    void aPlanIsLoggedWithoutWhatIsLiveAndIsVoidOnceThatHasChanged() {
        startGeneration();
        migrate(ORDERS + TOTALS, 1);
        Step.BeginMigration step = plan(ORDERS + TOTALS + "CREATE MATERIALIZED VIEW ids AS SELECT id FROM orders;");
        var entry = new Entry(TERM, step);
        Journal basis = ledger.state().journal();
        byte[] bytes = entry.encode(basis);

        var decoded = (Step.BeginMigration) Entry.decode(bytes, basis).step();
        assertThat(decoded).isEqualTo(step);
        assertThat(decoded.migration().plan().next().catalog().relations().get("totals"))
                .isSameAs(basis.live().catalog().relations().get("totals"));

        migrate(ORDERS, 2);
        assertThat(Codec.decode(ledger.apply(TERM, bytes), Verdict.class).applied())
                .isFalse();
    }

    @Test
    void rowsThatRepeatTakeLittleOfTheLogAndOfASnapshotAndCountInFullForAReplay() throws IOException {
        startGeneration();
        migrate(ORDERS, 1);
        WritePart part = part(1, 0, "padding ".repeat(100_000), read("other", 0));
        byte[] entry = new Entry(TERM, new Step.AcceptWrites(List.of(part))).encode();
        ledger.apply(TERM, entry);
        long digest = ledger.snapshot().digest();
        var snapshot = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(snapshot);
        restart();

        assertThat(ledger.writes().heldBytes()).isGreaterThan(800_000);
        assertThat(ledger.snapshot().digest()).isEqualTo(digest);
        assertThat(ledger.replayBytes(entry)).isGreaterThan(800_000);
        assertThat(entry.length + snapshot.size()).isLessThan(20_000);
    }

    /** Padding shrinks to next to nothing, and random digits not at all. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowsThatWereCompressedOnTheirArrivalStaySoInTheLogAndInASnapshot(boolean repeat) throws IOException {
        var shape = new ClusterShape(List.of(new Peer(new NodeId(0), "host", "founder", 1)), 1);
        apply(TERM, new Step.Reshape(shape.atFeatureLevel(ChangeBlock.COMPRESSED_LEVEL)));
        startGeneration();
        migrate(ORDERS, 1);
        var random = new byte[2_500_000];
        new Random(1).nextBytes(random);
        WritePart plain =
                part(1, 0, repeat ? "padding ".repeat(625_000) : HexFormat.of().formatHex(random), read("other", 0));
        ChangeBlock changes = plain.changes().compress(ChangeBlock.COMPRESSED_LEVEL);
        var part = new WritePart(plain.transaction(), 1, 0, 100, changes, plain.commitIf());
        byte[] entry = new Entry(TERM, new Step.AcceptWrites(List.of(part))).encode(ChangeBlock.COMPRESSED_LEVEL);
        ledger.apply(TERM, entry);
        long digest = ledger.snapshot().digest();
        var snapshot = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(snapshot);
        restart();

        byte[] stored = changes.compressed().map(Lz4Block::bytes).orElse(changes.bytes());
        assertThat(stored.length < 50_000).isEqualTo(repeat);
        assertThat(List.of(entry, snapshot.toByteArray()))
                .allSatisfy(bytes -> assertThat(new String(bytes, StandardCharsets.ISO_8859_1)
                                        .contains(new String(stored, StandardCharsets.ISO_8859_1))
                                && bytes.length < stored.length + 20_000)
                        .isTrue());
        assertThat(ledger.writes()
                        .portionsAfter(CommitPoint.START)
                        .orElseThrow()
                        .getLast()
                        .changes()
                        .bytes())
                .isEqualTo(plain.changes().bytes());
        assertThat(ledger.snapshot().digest()).isEqualTo(digest);
        assertThat(ledger.replayBytes(entry)).isGreaterThan(5_000_000);
        assertThat(ledger.writes().heldBytes()).isGreaterThanOrEqualTo(changes.heldBytes());
    }

    @Test
    void beforeTheUpgradeHasEndedNoWriteIsCompressedOnItsArrival() {
        WritePart part = part(1, 0, "padding ".repeat(1_000), read("other", 0));
        var entry = new Entry(TERM, new Step.AcceptWrites(List.of(part)));

        assertThat(part.changes().compress(5).compressed()).isEmpty();
        assertThat(entry.encode(5)).isEqualTo(entry.encode());
        assertThat(new String(Codec.encode(part), StandardCharsets.ISO_8859_1)).doesNotContain("compressed");
    }

    @Test
    void retainedStateIsNeverFreedUnderAPlanThatCountsOnIt() {
        startGeneration();
        migrate(ORDERS + TOTALS, 1);
        migrate(ORDERS, 2);
        Step.BeginMigration back = plan(ORDERS + TOTALS);
        assertThat(apply(TERM, new Step.Release(1)).applied()).isFalse();
        assertThat(apply(TERM, new Step.Release(2)).applied()).isTrue();
        assertThat(ledger.state().journal().dataflow().stores()).hasSize(1);
        assertThat(apply(TERM, back).applied()).isFalse();

        migrate(ORDERS + TOTALS, 3);
        migrate(ORDERS, 4);
        begin(ORDERS + TOTALS);
        Dataflow retaining = ledger.state().journal().dataflow();
        apply(TERM, new Step.Release(4));
        assertThat(retaining.stores()).hasSizeGreaterThan(1);
        assertThat(ledger.state().journal().dataflow()).isEqualTo(retaining);
        assertThat(ledger.state().journal().live().dataflow().stores())
                .as("what a roll-back would return to")
                .hasSameSizeAs(retaining.stores());
    }

    @Test
    void aReplayStopsAtARebuildsFreezeAndReachesItUnderTheLiveDataflow() {
        write(part(1, 0, "a", Optional.of(BLIND)));
        beginRebuild();
        write(part(2, 0, "b", Optional.of(BLIND)));

        Ledger.Work before =
                ledger.writes().workAfter(CommitPoint.START, 9, Long.MAX_VALUE).orElseThrow();
        assertThat(before.writes().end()).isEqualTo(new CommitPoint(1));
        assertThat(before.journal().dataflow())
                .isEqualTo(before.journal().live().dataflow());
        assertThat(before.journal().freeze()).isEmpty();

        Ledger.Work after = ledger.writes()
                .workAfter(before.writes().end(), 9, Long.MAX_VALUE)
                .orElseThrow();
        assertThat(after.writes().end()).isEqualTo(new CommitPoint(2));
        assertThat(after.journal().freeze().orElseThrow().point()).isEqualTo(new CommitPoint(1));
    }

    @Test
    void aRebuildThatALargeLoadHasOvertakenDoesNotBegin() {
        startGeneration();
        migrate(ORDERS + TOTALS, 1);
        Step rebuild = plan(ORDERS + TOTALS.replace("amount", "id % 2"));
        apply(TERM, new Step.OpenLoad(1));
        apply(TERM, new Step.ReserveLoad(1, List.of(KeyBounds.ofWholeTable(TABLE))));

        assertThat(apply(TERM, rebuild).applied()).isFalse();
        assertThat(ledger.loads().reservingLoad()).contains(1L);
    }

    @Test
    void aQueuedRebuildHoldsLargeLoadsBackUnlessTheyAreOfAnImportThatItWaitsFor() {
        beginRebuild();
        apply(TERM, new Step.Requeue(2, "it begins again", 0));
        assertThat(ledger.loads().hasMigrationWaitingForLoads(_ -> false)).isTrue();
        assertThat(ledger.loads().hasMigrationWaitingForLoads(_ -> true))
                .as("it awaits a copy")
                .isFalse();

        ledger.expectImportIf(() -> true);

        assertThat(ledger.loads().hasMigrationWaitingForLoads(_ -> false)).isFalse();
    }

    @Test
    void theWayBackFromARebuildWaitsForItsOwnFillsAndKeepsThePriorVersion() throws IOException {
        beginRebuild();
        Journal before = ledger.state().journal();
        apply(TERM, new Step.RollBack(2, "cancelled", 0));
        checkpoint(ledger.state().nextCheckpoint(), true);
        restart();
        assertThat(apply(TERM, new Step.Swap(2, 0)).applied()).isFalse();

        apply(
                TERM,
                new Step.RecordCheckpoint(
                        new Checkpoint(ledger.state().nextCheckpoint(), CommitPoint.START),
                        List.of(new FillProgress(2, true, true, Map.of(), Map.of(), Map.of(), Map.of())),
                        0));
        assertThat(apply(TERM, new Step.Swap(2, 0)).applied()).isTrue();
        assertThat(ledger.state().journal().live().sources())
                .isEqualTo(before.live().sources());
        assertThat(ledger.state().journal().prior()).isEqualTo(before.prior());
    }

    @Test
    void aCheckpointOfAnEarlierGenerationIsVoid() {
        startGeneration();
        CheckpointId overtaken = ledger.state().nextCheckpoint();
        startGeneration();
        assertThat(checkpoint(overtaken, false).applied()).isFalse();
    }

    @Test
    void theFrontierNeverGoesBack() {
        startGeneration();
        assertThat(publish(new EpochId(1, 4), 7).applied()).isTrue();
        startGeneration();
        assertThat(publish(new EpochId(1, 5), 8).applied()).isFalse();
        assertThat(publish(new EpochId(2, 1), 6).applied()).isFalse();
        assertThat(publish(new EpochId(2, 2), 7).applied()).isTrue();
    }

    @Test
    void theDiskThatWasAdmittedStaysReservedUntilItIsUsedOrTheMigrationEnds() {
        startGeneration();
        migrate(ORDERS, 1);
        begin(ORDERS + TOTALS);
        var saved = new FillProgress(2, false, false, Map.of(), Map.of(), Map.of(), Map.of(new NodeId(0), 300L));
        apply(
                TERM,
                new Step.RecordCheckpoint(
                        new Checkpoint(ledger.state().nextCheckpoint(), CommitPoint.START), List.of(saved), 0));

        assertThat(ledger.state().journal().reservedDiskBytes().applyAsLong(new NodeId(0)))
                .isEqualTo(RESERVED_BYTES - 300);
        assertThat(ledger.state().journal().reservedDiskBytes().applyAsLong(new NodeId(1)))
                .isEqualTo(RESERVED_BYTES);

        apply(TERM, new Step.RollBack(2, "it was cancelled", 0));
        assertThat(ledger.state().journal().reservedDiskBytes().applyAsLong(new NodeId(1)))
                .isZero();
        assertThat(ledger.state().journal().history().reports().getLast().diskBytes())
                .isEqualTo(300);
    }

    @Test
    void theChronicleFollowsAMigrationThroughAFailoverAndASnapshot() throws IOException {
        startGeneration();
        migrate(ORDERS, 1);
        begin(ORDERS + TOTALS);
        for (long rows : List.of(10L, 20L)) {
            var saved = new FillProgress(2, false, false, Map.of(), Map.of(), Map.of(), Map.of(new NodeId(0), rows));
            var checkpoint = new Checkpoint(ledger.state().nextCheckpoint(), CommitPoint.START);
            apply(TERM, new Step.RecordCheckpoint(checkpoint, List.of(saved), rows));
        }
        apply(TERM, new Step.Swap(2, 25));
        restart();
        startGeneration();
        Publication replayed = ledger.state().published();
        apply(
                TERM,
                new Step.Publish(
                        new Publication(
                                new EpochId(2, 1),
                                replayed.point(),
                                replayed.version(),
                                List.of(),
                                Optional.empty(),
                                List.of(),
                                List.of()),
                        30));
        apply(TERM, new Step.RollBack(2, "it was cancelled", 40));

        assertThat(ledger.chronicle().of(2))
                .containsExactly(
                        new Milestone(Milestone.Kind.BEGAN, 0, TERM, 1, 0),
                        new Milestone(Milestone.Kind.SAVED, 20, TERM, 2, 0),
                        new Milestone(Milestone.Kind.RESUMED, 30, TERM, 1, 0),
                        new Milestone(Milestone.Kind.ROLLED_BACK, 40, TERM, 1, 0));
    }

    private Verdict publish(EpochId epoch, long point) {
        return apply(
                TERM,
                new Step.Publish(
                        new Publication(
                                epoch, new CommitPoint(point), 0, List.of(), Optional.empty(), List.of(), List.of()),
                        0));
    }

    private Verdict checkpoint(CheckpointId id, boolean filled) {
        return apply(
                TERM,
                new Step.RecordCheckpoint(
                        new Checkpoint(id, CommitPoint.START),
                        List.of(new FillProgress(
                                ledger.state().journal().lastMigration(),
                                false,
                                filled,
                                Map.of(),
                                Map.of(),
                                Map.of(),
                                Map.of())),
                        0));
    }

    private void startGeneration() {
        ClusterState state = ledger.state();
        apply(
                TERM,
                new Step.StartGeneration(
                        new Generation(state.generation().number() + 1, List.of(new NodeId(0))),
                        state.checkpoint().id()));
    }

    private void beginRebuild() {
        startGeneration();
        migrate(ORDERS + TOTALS, 1);
        begin(ORDERS + TOTALS.replace("amount", "id % 2"));
    }

    private void begin(String sql) {
        apply(TERM, plan(sql));
    }

    private Step.BeginMigration plan(String sql) {
        return plan(sql, new Submission("token", sql, "ann", Optional.empty(), Optional.empty(), false, false, 0));
    }

    private Step.BeginMigration plan(String sql, Submission submission) {
        Journal journal = ledger.state().journal();
        var options = new PlanOptions(false, true, false, Optional.empty(), 1);
        Plan plan = new Planner()
                .plan(journal.live(), List.of(new SourceFile("graph.sql", sql)), options, journal.firstFreeNumber());
        List<DefinitionEdit> edits = new GraphText(journal.live().sources())
                .editsTo(new GraphText(plan.next().sources()));
        return new Step.BeginMigration(
                new Migration(
                        journal.lastMigration() + 1,
                        submission,
                        plan,
                        PlanFootprint.of(
                                journal.live(),
                                plan,
                                edits.stream().map(DefinitionEdit::name).collect(Collectors.toSet())),
                        edits,
                        List.of(),
                        Estimate.OF_METADATA,
                        Pacing.FREE,
                        RESERVED_BYTES,
                        Optional.empty(),
                        0,
                        new PlanOptions(false, false, false, Optional.empty())),
                journal.firstFreeNumber());
    }

    private void migrate(String sql, int version) {
        begin(sql);
        checkpoint(ledger.state().nextCheckpoint(), true);
        apply(TERM, new Step.Swap(version, 0));
        apply(
                TERM,
                new Step.Publish(
                        new Publication(
                                new EpochId(1, version),
                                CommitPoint.START,
                                version,
                                List.of(),
                                Optional.empty(),
                                List.of(),
                                List.of()),
                        0));
    }

    private static Optional<WritePart.Conditions> moves(SourceOffset sourceOffset) {
        return Optional.of(
                new WritePart.Conditions(new long[0], KeysRead.NONE, Optional.of(sourceOffset), Optional.empty()));
    }

    private static Optional<WritePart.Conditions> read(String key, long point) {
        var reads = new KeysRead.Builder();
        reads.add(new Write.KeyRead(TABLE, key.getBytes(StandardCharsets.UTF_8), new CommitPoint(point)));
        return Optional.of(new WritePart.Conditions(new long[0], reads.build()));
    }

    private static WritePart part(long sequence, int index, String key, Optional<WritePart.Conditions> commitIf) {
        var block = new ChangeBlock.Builder();
        block.add(RowChange.delete(TABLE, key.getBytes(StandardCharsets.UTF_8)));
        return new WritePart(new WritePart.Id(9, sequence), sequence, index, 100, block.build(), commitIf);
    }

    private WriteResult write(WritePart part) {
        return apply(TERM, new Step.AcceptWrites(List.of(part))).writes().getFirst();
    }

    private Verdict apply(long appendedInTerm, Step step) {
        return Codec.decode(
                ledger.apply(
                        appendedInTerm,
                        new Entry(TERM, step).encode(ledger.state().journal())),
                Verdict.class);
    }

    private void restart() throws IOException {
        var bytes = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(bytes);
        ledger = newLedger();
        ledger.restore(new ByteArrayInputStream(bytes.toByteArray()));
    }

    static Ledger newLedger() {
        return new CoordinatorService(new ThreadLoop("unused")).ledger();
    }
}
