package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Supervision;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LongRowScanTest {
    private static final String LONG = "x".repeat(1_900_000);

    @Test
    void aPausedScanCountsTheRowThatItsCursorKeeps() {
        long before = MemoryAllowance.OF_PROCESS.usedBytes();
        try (ShardScan scan = scanOf(() -> new Object[] {LONG})) {
            assertThat(scan.nextPage().last()).isFalse();
            assertThat(MemoryAllowance.OF_PROCESS.usedBytes() - before).isGreaterThan(LONG.length());
        }
        assertThat(MemoryAllowance.OF_PROCESS.usedBytes() - before).isLessThan(LONG.length());
    }

    @Test
    void aScanWaitsForItsTurnBeforeItReadsALongRowAndNotAfter() throws InterruptedException {
        int turns = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
        var taken = new CountDownLatch(turns);
        var end = new CompletableFuture<Object[]>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            try {
                for (int turn = 0; turn < turns; turn++) {
                    threads.execute(() -> rowsOfAPage(() -> {
                        Supervision.reserve(1);
                        taken.countDown();
                        return end.join();
                    }));
                }
                taken.await();

                assertThat(threads.submit(() -> rowsOfAPage(() -> new Object[] {LONG})))
                        .succeedsWithin(Duration.ofSeconds(20))
                        .isEqualTo(1);
                Future<Integer> unread = threads.submit(() -> rowsOfAPage(() -> {
                    Supervision.beforeLongRead(LONG.length());
                    return new Object[] {LONG};
                }));
                assertThatThrownBy(() -> unread.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                end.complete(null);
            }
        }
    }

    private static int rowsOfAPage(Supplier<Object[]> rows) {
        try (ShardScan scan = scanOf(rows)) {
            return scan.nextPage().count();
        }
    }

    private static ShardScan scanOf(Supplier<Object[]> rows) {
        return new ShardScan(1, 1, _ -> new RowCursor() {
            @Override
            public Object[] next() {
                return rows.get();
            }

            @Override
            public void close() {}
        });
    }
}
