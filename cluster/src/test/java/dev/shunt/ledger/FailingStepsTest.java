package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Estimate;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Pacing;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.WritePart;
import dev.shunt.sql.text.FileEdits;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailingStepsTest {
    private static final String BASE = "CREATE TABLE t (id INT PRIMARY KEY);\n";

    private final Ledger ledger = LedgerTest.newLedger();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 256, 300})
    void aStepThatThrowsHalfwayLeavesNothingBehind(int earlierWrites) {
        for (int i = 0; i < earlierWrites; i++) {
            apply(new Step.AcceptWrites(List.of(write(i, new long[0]))));
        }
        long before = ledger.snapshot().digest();

        Verdict verdict = apply(new Step.AcceptWrites(List.of(write(1000, new long[0]), write(1001, null))));

        assertThat(verdict.applied()).isFalse();
        assertThat(verdict.failure().orElseThrow()).contains("AcceptWrites", "NullPointerException");
        assertThat(ledger.snapshot().digest()).isEqualTo(before);
        apply(new Step.AcceptWrites(List.of(write(1000, new long[0]))));
        assertThat(ledger.committed().position()).isEqualTo(earlierWrites + 1);
    }

    @Test
    void aCheckpointBeyondTheLogIsVoid() {
        ClusterState before = ledger.state();
        Verdict verdict = apply(
                new Step.RecordCheckpoint(new Checkpoint(before.nextCheckpoint(), new CommitPoint(7)), List.of(), 0));
        assertThat(verdict.failure()).isPresent();
        assertThat(ledger.state()).isEqualTo(before);
    }

    @Test
    void aFrontierBeyondTheLogShowsThatTheLedgerIsWrong() {
        assertThat(ledger.snapshot().contradictsItsLog()).isFalse();
        var beyond = new Publication(
                new EpochId(0, 1), new CommitPoint(7), 0, List.of(), Optional.empty(), List.of(), List.of());
        apply(new Step.Publish(beyond, 0));
        assertThat(ledger.snapshot().contradictsItsLog()).isTrue();
    }

    @Test
    void aLackOfMemoryVoidsNothing() {
        var wrapped = new IllegalStateException(new OutOfMemoryError());
        assertThatThrownBy(() -> new FailedSteps().verdictOn(new Step.Confirm(), wrapped))
                .isSameAs(wrapped);
    }

    @Test
    void aLogOfLevel4ThatHasBrokenTheTextIsReplayedAsItWasAndCanBeMended() {
        begin(BASE);
        swap(new Step.Swap(1, 0));
        begin(BASE + "CREATE VIEW a AS SELECT id FROM t;\nCOMMENT ON VIEW a IS 'a'\n");
        begin(BASE + "CREATE VIEW b AS SELECT id FROM t;\n");
        begin(BASE + "CREATE VIEW c AS SELECT id FROM t;\n");
        swap(new Step.Swap(2, 0));
        swap(new Step.Swap(3, 0));
        List<SourceFile> broken = journal().live().sources();
        assertThat(broken.getFirst().text()).contains("IS 'a'\nCREATE VIEW b");

        assertThat(apply(new Step.Swap(4, 0)).failure().orElseThrow()).contains("syntax error");

        apply(new Step.MendText(new Step.MergedText(3, FileEdits.between(broken, GraphText.mended(broken)))));
        assertThat(new GraphText(journal().live().sources()).names()).containsExactly("t", "a", "b");
        FileEdits merged = FileEdits.between(
                journal().live().sources(),
                journal().versionAfter(journal().running(4).orElseThrow()).sources());
        assertThat(apply(new Step.Swap(4, 0, Optional.of(new Step.MergedText(2, merged))))
                        .applied())
                .isFalse();
        swap(new Step.Swap(4, 0, Optional.of(new Step.MergedText(3, merged))));
        assertThat(new GraphText(journal().live().sources()).names()).containsExactly("t", "a", "b", "c");
    }

    private Journal journal() {
        return ledger.state().journal();
    }

    private void begin(String sql) {
        GraphVersion live = journal().live();
        var options = new PlanOptions(false, false, false, Optional.empty());
        List<SourceFile> files = List.of(new SourceFile("graph.sql", sql));
        Plan plan = new Planner().plan(live, files, options, journal().firstFreeNumber());
        var submission = new Submission(sql, sql, "ann", Optional.empty(), Optional.empty(), false, false, 0);
        var migration = new Migration(
                journal().lastMigration() + 1,
                submission,
                plan,
                PlanFootprint.of(live, plan, Set.of()),
                GraphText.editsBetween(live.sources(), files),
                List.of(),
                Estimate.OF_METADATA,
                Pacing.FREE,
                0,
                Optional.empty(),
                0,
                options);
        assertThat(apply(new Step.BeginMigration(migration, journal().firstFreeNumber()))
                        .applied())
                .isTrue();
    }

    private void swap(Step.Swap step) {
        assertThat(apply(step).applied()).isTrue();
        long version = journal().live().number();
        apply(new Step.Publish(
                new Publication(
                        new EpochId(0, version),
                        CommitPoint.START,
                        version,
                        List.of(),
                        Optional.empty(),
                        List.of(),
                        List.of()),
                0));
    }

    private static WritePart write(long sequence, long[] tables) {
        var block = new ChangeBlock.Builder();
        block.add(RowChange.delete(new StoreId(1), new byte[] {1}));
        return new WritePart(
                new WritePart.Id(9, sequence),
                sequence,
                0,
                100,
                block.build(),
                Optional.of(new WritePart.Conditions(tables, KeysRead.NONE)));
    }

    private Verdict apply(Step step) {
        return Codec.decode(ledger.apply(1, new Entry(1, step).encode(journal())), Verdict.class);
    }
}
