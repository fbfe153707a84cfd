package dev.shunt.coordinator.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.CoordinatorService;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.coordinator.term.Surroundings;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SourceOffset;
import dev.shunt.ledger.Ledger;
import dev.shunt.loop.ThreadLoop;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.value.Since;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteIntakeTest {
    @Since(Format.FIRST_FEATURE_LEVEL)
    private record Novelty() {}

    /** It is given no task, and so starts no thread. */
    private final ThreadLoop loop = new ThreadLoop("coordinator");

    @Test
    @SuppressWarnings("unchecked") // No part of a write is that new yet, so one stands in for its source offset.
    void aWriteThatIsTooNewForTheClusterIsRefusedBeforeItJoinsABatch() {
        var behind = new ClusterShape(List.of(new Peer(new NodeId(0), "host", "founder", 1)), 1)
                .atFeatureLevel(Format.FIRST_FEATURE_LEVEL - 1);
        Ledger ledger = new CoordinatorService(null).ledger();
        var term = new LeaderTerm(
                1,
                new Surroundings(loop, null, null, ledger, behind, null, null, null, null, null, null, null),
                () -> {});
        var novel = (Optional<SourceOffset>) (Optional<?>) Optional.of(new Novelty());
        var conditions = new WritePart.Conditions(new long[0], KeysRead.NONE, novel, Optional.empty());
        var part = new WritePart(new WritePart.Id(1, 1), 1, 0, 0, ChangeBlock.EMPTY, Optional.of(conditions));

        assertThat(new WriteIntake(term, null, null, null, null)
                        .submit(part, () -> true)
                        .exceptionNow())
                .hasMessageContaining("Novelty needs feature level " + Format.FIRST_FEATURE_LEVEL);
    }

    @Test
    void aWriteThatIsLargerThanTheBacklogIsRefusedAndDoesNotWait() {
        var shape = new ClusterShape(List.of(new Peer(new NodeId(0), "host", "founder", 1)), 1);
        Ledger ledger = new CoordinatorService(null).ledger();
        var limits = new Limits(1_000, 1_000, 1_000);
        var term = new LeaderTerm(
                1,
                new Surroundings(loop, null, null, ledger, shape, limits, null, null, null, null, null, null),
                () -> {});
        var part = new WritePart(
                new WritePart.Id(1, 1), 1, 0, limits.backlogBytes() + 1, ChangeBlock.EMPTY, Optional.empty());

        assertThat(new WriteIntake(term, null, null, null, null)
                        .submit(part, () -> true)
                        .exceptionNow())
                .hasMessageContaining("commit in smaller parts");
    }

    @Test
    void aTermThatHasEndedWithholdsNoAnswer() {
        Ledger ledger = new CoordinatorService(null).ledger();
        var limits = new Limits(1, 1, 1, 1, 10, 100);
        var term = new LeaderTerm(
                1,
                new Surroundings(loop, null, null, ledger, null, limits, null, null, null, null, null, null),
                () -> {});
        var answer = new CompletableFuture<WriteResult>();
        term.end();

        new Acknowledgements(term, _ -> Optional.empty())
                .sendOrWithhold(new CommitPoint(1), true, limits.loadedRows(), false, Duration.ZERO, answer);

        assertThat(answer).isCompletedExceptionally();
    }
}
