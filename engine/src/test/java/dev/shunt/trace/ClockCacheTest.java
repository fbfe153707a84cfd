package dev.shunt.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClockCacheTest {
    private static final int BYTES = 1024;

    private final ClockCache cache = new ClockCache(100 * BYTES);

    @Test
    void keepsNoMoreThanItsLimitAndTurnsToWhatIsUsedNow() {
        List<ClockCache.Slot<byte[]>> earlier = slots(1000);
        List<ClockCache.Slot<byte[]>> later = slots(60);
        use(earlier);
        assertThat(survivors(earlier)).isEqualTo(100);

        for (int round = 0; round < 200; round++) {
            later.forEach(slot -> cache.offer(slot, new byte[BYTES], BYTES));
            use(later);
        }

        assertThat(survivors(later)).isEqualTo(60);
        assertThat(survivors(earlier)).isLessThanOrEqualTo(40);
    }

    @Test
    void givesUpWhatItIsNoLongerAllowed() {
        var allowed = new AtomicLong(100 * BYTES);
        var shrinking = new ClockCache(allowed::get);
        List<ClockCache.Slot<byte[]>> slots = slots(100);
        slots.forEach(slot -> shrinking.offer(slot, new byte[BYTES], BYTES));
        assertThat(shrinking.keptBytes()).isEqualTo(100 * BYTES);

        allowed.set(25 * BYTES);
        shrinking.offer(new ClockCache.Slot<>(), new byte[BYTES], BYTES);

        assertThat(survivors(slots)).isEqualTo(25);
    }

    @Test
    void aLongScanLeavesWhatIsInUse() {
        List<ClockCache.Slot<byte[]>> hot = slots(50);
        for (int step = 0; step < 100; step++) {
            use(hot);
            use(slots(100));
        }

        assertThat(survivors(hot)).isEqualTo(50);
    }

    private static List<ClockCache.Slot<byte[]>> slots(int count) {
        return Stream.generate(ClockCache.Slot<byte[]>::new).limit(count).toList();
    }

    private void use(List<ClockCache.Slot<byte[]>> slots) {
        slots.stream().filter(slot -> slot.get() == null).forEach(slot -> cache.offer(slot, new byte[BYTES], BYTES));
    }

    private static long survivors(List<ClockCache.Slot<byte[]>> slots) {
        System.gc();
        return slots.stream().filter(slot -> slot.get() != null).count();
    }
}
