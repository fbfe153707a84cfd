package dev.shunt.session.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunt.memory.MemoryPool;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WriteMemoryTest {
    private static final long BUDGET = 4 << 20;
    private static final long STEP = 64 << 10;

    @Test
    void writersThatTogetherWantFarMoreAllFinishWithinTheBound() throws Exception {
        var memory = new WriteMemory(new MemoryPool(8 * BUDGET), Duration.ofMinutes(1));
        int writers = 16;
        var held = new AtomicLong();
        var peak = new AtomicLong();
        Callable<Void> load = () -> {
            WriteMemory.Account account = memory.open(new Cancellation());
            for (long used = 0; used < BUDGET; used += STEP) {
                account.charge(STEP);
                peak.accumulateAndGet(held.addAndGet(STEP), Math::max);
                Thread.sleep(Duration.ofNanos(10_000));
            }
            held.addAndGet(-BUDGET);
            account.releaseAll();
            return null;
        };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> done : threads.invokeAll(Collections.nCopies(writers, load))) {
                done.get();
            }
        }
        assertThat(peak.get()).isLessThanOrEqualTo(2 * BUDGET + writers * WriteMemory.ALLOWANCE_BYTES);
    }

    @Test
    void idleHoldersMakeLargeWritersFailButNotSmallOnes() {
        var memory = new WriteMemory(new MemoryPool(8 * BUDGET), Duration.ofMillis(10));
        WriteMemory.Account idle = memory.open(new Cancellation());
        idle.charge(BUDGET);
        memory.open(new Cancellation()).charge(BUDGET);

        WriteMemory.Account late = memory.open(new Cancellation());
        late.charge(WriteMemory.ALLOWANCE_BYTES);
        assertThat(catchThrowableOfType(SqlException.class, () -> late.charge(1))
                        .state())
                .isEqualTo(SqlState.OUT_OF_MEMORY);
    }

    @Test
    void noTransactionMayHoldMoreThanTheBudget() {
        WriteMemory.Account account =
                new WriteMemory(new MemoryPool(8 * BUDGET), Duration.ZERO).open(new Cancellation());
        assertThat(catchThrowableOfType(SqlException.class, () -> account.charge(BUDGET + 1))
                        .state())
                .isEqualTo(SqlState.LIMIT_EXCEEDED);
    }
}
