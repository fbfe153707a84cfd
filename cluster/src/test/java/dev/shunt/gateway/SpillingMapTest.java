package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.memory.NodeShare;
import dev.shunt.replica.files.Scratch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillingMapTest {
    @Test
    void itEqualsATreeAndStaysWithinItsMemory(@TempDir Path folder) throws IOException {
        var random = new Random(1);
        var expected = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        var charged = new AtomicLong();
        try (var map = new SpillingMap(new Scratch(folder), charged::addAndGet)) {
            for (int step = 0; step < 150_000; step++) {
                byte[] key = key(random);
                var value = new byte[random.nextInt(50) == 0 ? random.nextInt(100_000) : random.nextInt(20)];
                Arrays.fill(value, (byte) step);
                map.put(key, value);
                expected.put(key, value);
                if (step % 10 == 0) {
                    byte[] sought = key(random);
                    assertThat(map.get(sought)).isEqualTo(expected.get(sought));
                    assertThat(itemsOf(map.ceiling(sought))).isEqualTo(itemsOf(expected.ceilingEntry(sought)));
                }
            }
            assertThat(map.ceiling(new byte[] {-1, -1, -1})).isNull();
            assertThat(charged.get()).isEqualTo(10 << 20);
        }
        assertThat(charged.get()).isZero();
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void manyMapsSpillEarlyOnceAllTogetherHaveTheirShare(@TempDir Path folder) throws IOException {
        var scratch = new Scratch(folder);
        var charged = new AtomicLong();
        var value = new byte[1 << 20];
        long share = NodeShare.SCRATCH_MAPS.limitBytes();
        var maps = new ArrayList<SpillingMap>();
        try {
            while (maps.size() < share / (7 << 20) + 10) {
                maps.add(new SpillingMap(scratch, charged::addAndGet));
                for (byte key = 0; key < 7; key++) {
                    maps.getLast().put(new byte[] {key}, value);
                }
            }
            assertThat(charged.get()).isLessThan(share + (20 << 20));
            assertThat(maps)
                    .allMatch(map -> map.get(new byte[] {3}).length == value.length && map.get(new byte[] {9}) == null);
        } finally {
            maps.forEach(SpillingMap::close);
        }
    }

    /** Some are empty, some begin with others, and some are longer than a page. */
    private static byte[] key(Random random) {
        var key = new byte[2];
        random.nextBytes(key);
        return Arrays.copyOf(key, random.nextInt(100) == 0 ? 5_000 : random.nextInt(4));
    }

    private static List<ByteBuffer> itemsOf(Map.Entry<byte[], byte[]> entry) {
        return entry == null ? List.of() : List.of(ByteBuffer.wrap(entry.getKey()), ByteBuffer.wrap(entry.getValue()));
    }
}
