package dev.shunt.coordinator.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.ToCoordinator.Turn;
import dev.shunt.protocol.WritePart;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RowTurnsTest {
    private static final long ROW = 7;

    private Duration now = Duration.ZERO;
    private final RowTurns turns = new RowTurns(() -> now);

    @Test
    void gatewaysGoOneAtATimeAndInOrder() {
        assertThat(take(1)).isDone();
        CompletableFuture<Void> second = take(2);
        CompletableFuture<Void> third = take(3);
        assertThat(turns.take(new Turn(2, ROW + 1))).isDone();

        turns.end(new Turn(3, ROW));
        assertThat(second).isNotDone();
        turns.end(new Turn(1, ROW));
        assertThat(second).isDone();
        assertThat(third).isNotDone();
    }

    @Test
    void oneThatIsSilentLosesItsTurnButNotOneWhoseCommitHasCome() {
        assertThat(take(1)).isDone();
        CompletableFuture<Void> second = take(2);
        CompletableFuture<Void> third = take(3);
        waitOutATurn();
        assertThat(second).isDone();

        var read = new WritePart.Conditions(new long[0], new KeysRead(List.of(), new long[] {ROW}, new long[1]));
        Runnable answered = turns.committing(
                        new WritePart(new WritePart.Id(2, 1), 1, 0, 0, ChangeBlock.EMPTY, Optional.of(read)))
                .orElseThrow();
        waitOutATurn();
        assertThat(third).isNotDone();
        answered.run();
        assertThat(third).isDone();
    }

    private CompletableFuture<Void> take(long gateway) {
        return turns.take(new Turn(gateway, ROW));
    }

    private void waitOutATurn() {
        now = now.plus(RowTurns.LONGEST_TURN);
        turns.review();
    }
}
