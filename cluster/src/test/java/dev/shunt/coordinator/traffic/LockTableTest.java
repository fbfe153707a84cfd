package dev.shunt.coordinator.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.WritePart;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LockTableTest {
    private Duration now = LockTable.GRACE.negated();
    private LockTable table = new LockTable(() -> now);

    @BeforeEach
    void passTheGrace() {
        now = Duration.ZERO;
    }

    @Test
    void aNewCoordinatorFirstHearsOfTheLocksThatAreHeld() {
        table = new LockTable(() -> now);
        CompletableFuture<Void> rival = lock(2, 10);
        CompletableFuture<Void> unrelated = lock(3, 11);
        assertThat(table.restore(holder(1), keys(true, 10))).isDone();

        now = LockTable.GRACE;
        table.review();
        assertThat(rival).isNotDone();
        assertThat(unrelated).isDone();
    }

    @Test
    void thoseWhoWaitTakeTurnsAndAHolderDoesNotQueueBehindThem() {
        assertThat(lock(1, 10, 30)).isDone();
        assertThat(lock(2, 20)).isDone();
        CompletableFuture<Void> third = lock(3, 10, 11);
        CompletableFuture<Void> fourth = lock(4, 11);
        assertThat(lock(1, 10, 11)).isDone();

        table.unlockAll(holder(1));
        assertThat(third).isDone();
        assertThat(fourth).isNotDone();
        table.unlock(holder(3), keys(true, 11).hashes().orElseThrow());
        assertThat(fourth).isDone();
    }

    @Test
    void aLockThatIsNeverGivenBackHoldsOthersUpOnlyForAWhile() {
        var _ = lock(1, 10);
        CompletableFuture<Void> second = lock(2, 10);
        CompletableFuture<Void> third = lock(3, 10);
        now = LockTable.WAIT_FOR_IDLE.minusMillis(1);
        table.review();
        assertThat(second).isNotDone();

        now = LockTable.WAIT_FOR_IDLE;
        table.review();
        assertThat(second).isDone();
        assertThat(third).isNotDone();

        now = LockTable.LONGEST_WAIT;
        table.review();
        assertThat(third).isDone();
        table.unlockAll(holder(3));
        assertThat(lock(4, 10)).isDone();
    }

    @Test
    void anOpenTransactionKeepsItsLockAndThoseWhoWaitKeepTheirPlaces() {
        table.learnOpenTransactions(_ -> true);
        var _ = lock(1, 10);
        CompletableFuture<Void> second = lock(2, 10, 11);
        now = now.plusMillis(1);
        CompletableFuture<Void> third = lock(3, 10);
        for (int round = 0; round < 3; round++) {
            now = now.plus(LockTable.LONGEST_WAIT);
            table.review();
            assertThat(second).isCompletedExceptionally();
            assertThat(third).isCompletedExceptionally();
            third = lock(3, 10);
            second = lock(2, 10, 11);
        }

        assertThat(lock(4, 11)).as("a key that is only waited for").isCompleted();
        table.unlockAll(holder(4));
        table.unlockAll(holder(1));
        assertThat(second).isCompleted();
        assertThat(third).isNotDone();
    }

    @Test
    void aDeadlockOfOpenTransactionsEndsThoughOneWasAwayWhenItBegan() {
        table.learnOpenTransactions(_ -> true);
        var _ = lock(1, 10);
        var _ = lock(2, 20);
        var _ = lock(1, 20);
        now = LockTable.ASK_AGAIN_AFTER;
        table.review();

        assertThat(lock(2, 10)).isNotDone();
        assertThat(lock(1, 20)).isCompleted();
    }

    @Test
    void aStatementThatWasCancelledWhileItWaitedLocksNothing() {
        var _ = lock(1, 10);
        var _ = lock(2, 10);
        table.unlock(holder(2), keys(true, 10).hashes().orElseThrow());
        table.unlockAll(holder(1));

        assertThat(lock(3, 10)).isCompleted();
    }

    @Test
    void aRangeWaitsForTheKeysInItAndIsNotStarvedByLaterOnes() {
        var _ = lock(1, 15);
        CompletableFuture<Void> range = table.lock(holder(2), keys(false, 10, 20));
        CompletableFuture<Void> later = lock(3, 16);
        assertThat(range).isNotDone();
        assertThat(lock(4, 21)).isDone();

        table.unlockAll(holder(1));
        assertThat(range).isDone();
        assertThat(later).isNotDone();
    }

    @Test
    void aRequestThatIsWithdrawnLocksNothing() {
        var _ = lock(1, 10);
        var _ = lock(2, 10);
        table.unlockAll(holder(2));
        table.unlockAll(holder(1));

        assertThat(lock(3, 10)).isDone();
    }

    @Test
    void theOneThatWouldCloseADeadlockTakesTheLockAtOnce() {
        List.of(1, 2, 3, 4).forEach(holder -> assertThat(lock(holder, holder)).isDone());
        CompletableFuture<Void> first = lock(1, 2);
        CompletableFuture<Void> second = lock(2, 3);
        CompletableFuture<Void> third = lock(3, 1, 4);
        assertThat(third).isNotDone();

        table.unlockAll(holder(4));
        assertThat(third).isDone();
        assertThat(second).isNotDone();
        table.unlockAll(holder(3));
        assertThat(second).isDone();
        assertThat(first).isNotDone();
    }

    @Test
    void theLocksOfANodeThatIsGoneAreGivenBack() {
        var _ = lock(1, 10, 11);
        var _ = table.lock(new WritePart.Id(8, 1), keys(true, 12));
        table.keepOnlyThoseOf(gateway -> gateway == 8);
        CompletableFuture<Void> second = lock(2, 10);
        assertThat(second)
                .as("a node can ask before the coordinator has heard its report")
                .isNotDone();

        now = LockTable.UNTIL_HEARD;
        table.keepOnlyThoseOf(gateway -> gateway == 8);
        table.review();
        assertThat(second).isDone();
        assertThat(lock(3, 11)).isDone();
        assertThat(lock(3, 12)).isNotDone();
    }

    @Test
    void soAreThoseOfATransactionWhoseEndWasNotHeardOf() {
        table.learnOpenTransactions(holder(2)::equals);
        var _ = lock(1, 10);
        var _ = lock(2, 20);
        now = LockTable.LONGEST_WAIT;
        var _ = lock(3, 30);

        table.forgetEndedTransactions();

        assertThat(lock(4, 10)).isDone();
        assertThat(lock(5, 20)).as("behind an open transaction").isNotDone();
        assertThat(lock(6, 30))
                .as("behind one that may not have been reported yet")
                .isNotDone();
    }

    private CompletableFuture<Void> lock(int holder, int... keys) {
        return table.lock(holder(holder), keys(true, keys));
    }

    private static WritePart.Id holder(int number) {
        return new WritePart.Id(9, number);
    }

    private static KeysWritten keys(boolean withHashes, int... keys) {
        var written = new KeysWritten.Builder(keys.length);
        Arrays.stream(keys).forEach(key -> written.add(RowChange.delete(new StoreId(1), new byte[] {(byte) key})));
        return written.build(withHashes);
    }
}
