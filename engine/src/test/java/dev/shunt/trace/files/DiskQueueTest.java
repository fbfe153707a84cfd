package dev.shunt.trace.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskQueueTest {
    private static final long MILLISECOND = 1_000_000;

    private long now;
    private final DiskQueue disk = new DiskQueue(() -> now, nanos -> now += nanos);

    @Test
    void aMergePausesOnlyAfterASlowFlushOfTheLogAndNotForEver() throws IOException {
        Runnable merge = disk.deferral();

        assertThat(pauseAfterFlushOf(2, merge)).isZero();
        assertThat(pauseAfterFlushOf(50, merge)).isBetween(100L, 1000L);
        assertThat(pauseAfterFlushOf(10_000, merge)).isZero();
    }

    private long pauseAfterFlushOf(long millis, Runnable merge) throws IOException {
        disk.flushUrgently(() -> now += millis * MILLISECOND);
        long start = now;
        merge.run();
        return (now - start) / MILLISECOND;
    }

    @Test
    void largeFlushesGoTwoAtATimeEvenAfterFailuresAndSmallOnesPassThem() throws Exception {
        for (int failure = 0; failure < 3; failure++) {
            assertThatIOException()
                    .isThrownBy(() -> disk.flush(DiskQueue.STEP_BYTES, () -> {
                        throw new IOException("No space left on device");
                    }));
        }
        var begun = new Semaphore(0);
        var ends = new Semaphore(0);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int file = 0; file < 6; file++) {
                var _ = threads.submit(() -> {
                    disk.flush(1L << 40, () -> {
                        begun.release();
                        ends.acquireUninterruptibly();
                    });
                    return null;
                });
            }
            begun.acquire(2);
            boolean third = begun.tryAcquire(200, TimeUnit.MILLISECONDS);
            disk.flush(1000, () -> ends.release(6));

            assertThat(third).isFalse();
        }
        assertThat(begun.availablePermits()).isEqualTo(4);
    }
}
