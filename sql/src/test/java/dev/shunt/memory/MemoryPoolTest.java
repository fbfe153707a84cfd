package dev.shunt.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPoolTest {
    private static final long SMALLEST_HEAP = 240 << 20;
    private static final long STEP = 64 << 10;

    private final MemoryPool pool = new MemoryPool(SMALLEST_HEAP);

    @ParameterizedTest
    @ValueSource(longs = {SMALLEST_HEAP, 480 << 20, 1120 << 20, 20L << 30})
    void sharesThatAllTakeWhatTheyCanFitTheHeapAndEachGetsItsGuarantee(long heap) {
        for (int seed = 0; seed < 20; seed++) {
            var contended = new MemoryPool(heap);
            var order = new ArrayList<>(List.of(ClientShare.values()));
            Collections.shuffle(order, new Random(seed));
            long step = heap / 4096;
            (seed % 2 == 0 ? order.stream() : order.parallelStream())
                    .forEach(share -> fill(contended.quota(share), step));

            assertThat(order)
                    .allSatisfy(share -> assertThat(contended.quota(share).usedBytes())
                            .isBetween(share.guaranteedBytes(heap) - step, share.limitBytes(heap)));
            assertThat(order.stream()
                            .mapToLong(share -> contended.quota(share).usedBytes())
                            .sum())
                    .isLessThanOrEqualTo(contended.capacityBytes());
            assertThat(contended.capacityBytes()).isLessThan(heap / 8 * 7);
        }
    }

    @Test
    void theNodesOwnSharesShrinkWhileThePoolIsOverdrawn() {
        var own = new AtomicLong(pool.capacityBytes() - STEP);
        pool.count(own::get);
        long limit = NodeShare.FILTERS.limitBytes(SMALLEST_HEAP);
        assertThat(pool.allowedBytes(NodeShare.FILTERS)).isEqualTo(limit);

        assertThat(pool.quota(ClientShare.QUERIES).tryTake(2 * STEP)).isTrue();
        assertThat(pool.allowedBytes(NodeShare.FILTERS)).isEqualTo(limit / 4);

        own.addAndGet(-STEP);
        assertThat(pool.allowedBytes(NodeShare.FILTERS)).isEqualTo(limit);
    }

    @Test
    void aQueryOrAMessageAloneGetsItsWholeShare() {
        for (ClientShare share : List.of(ClientShare.QUERIES, ClientShare.LARGE_MESSAGES)) {
            Quota quota = pool.quota(share);
            assertThat(quota.tryTake(quota.limitBytes())).isTrue();
            assertThat(quota.tryTake(1)).isFalse();
            quota.giveBack(quota.limitBytes());
        }
    }

    @Test
    void theNodesOwnWorkLeavesClientsTheirGuarantees() {
        var own = new AtomicLong(pool.capacityBytes());
        pool.count(own::get);
        Quota queries = pool.quota(ClientShare.QUERIES);
        fill(queries, STEP);
        assertThat(queries.usedBytes()).isEqualTo(SMALLEST_HEAP / 16);
        own.set(0);
        fill(queries, STEP);
        assertThat(queries.usedBytes()).isEqualTo(SMALLEST_HEAP / 5);
    }

    @Test
    void smallAmountsAreLentBesideAFullShareAndAreBoundedToo() {
        fill(pool.quota(ClientShare.STATEMENTS), 1 << 10);
        assertThat(pool.open(ClientShare.STATEMENTS).tryResize(MemoryAccount.SMALL_BYTES + 1))
                .isFalse();
        long lent = IntStream.range(0, 5_000)
                .filter(_ -> pool.open(ClientShare.STATEMENTS).tryResize(MemoryAccount.SMALL_BYTES))
                .count();
        assertThat(lent).isBetween(180L, 190L);
        assertThat(pool.open(ClientShare.STATEMENTS).tryResize(MemoryAccount.FREE_BYTES))
                .isTrue();
    }

    @Test
    void anAccountCanAlwaysShrinkAndGivesAllBack() {
        var random = new Random(1);
        List<MemoryAccount> accounts = Stream.generate(() -> pool.open(ClientShare.MESSAGES))
                .limit(1_000)
                .toList();
        var sizes = new long[accounts.size()];
        for (int step = 0; step < 100_000; step++) {
            int index = random.nextInt(sizes.length);
            long size = random.nextLong(2 * MemoryAccount.SMALL_BYTES);
            if (accounts.get(index).tryResize(size)) {
                sizes[index] = size;
            }
            assertThat(sizes[index]).isLessThanOrEqualTo(size);
        }
        accounts.forEach(MemoryAccount::release);
        assertThat(ClientShare.values()).allMatch(share -> pool.quota(share).usedBytes() == 0);
    }

    private static void fill(Quota quota, long step) {
        boolean fits = true;
        while (fits) {
            fits = quota.tryTake(step);
        }
    }
}
