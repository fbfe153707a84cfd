package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;

/**
 * Tells which records of a stretch of a partition have replaced no other. Kafka compacts from the oldest segment on, and removes
 * all earlier records of a key. So while one of those is still there, none after it has been removed.
 *
 * <p>The stretch is fetched before the search, so the answers hold for all holes but those at which it then had records.
 */
final class KeySearch {
    /** Each takes 24 bytes. A longer stretch is searched for in parts. */
    private static final int MOST_RECORDS = 250_000;

    private final BatchFetcher fetcher;
    private final TopicPartition partition;
    private final long from;
    private final long to;
    /** Those of the stretch's records. */
    private final long[] offsets;
    /** Hashes of their keys, in order. */
    private final long[] keys;
    /** For each of those, the offset of its first record. */
    private final long[] firsts;

    /** The stretch may end before {@code end}. */
    KeySearch(BatchFetcher fetcher, TopicAdmin admin, TopicPartition partition, long from, long end) {
        this.fetcher = fetcher;
        this.partition = partition;
        this.from = from;
        LongStream.Builder places = LongStream.builder();
        LongStream.Builder hashes = LongStream.builder();
        int[] taken = {0};
        to = scan(from, end, record -> {
            places.add(record.offset());
            hashes.add(hash(Utils.toNullableArray(record.key())));
            return ++taken[0] < MOST_RECORDS;
        });
        offsets = places.build().toArray();
        keys = hashes.build().sorted().distinct().toArray();
        firsts = new long[keys.length];
        Arrays.fill(firsts, Long.MAX_VALUE);
        var _ = scan(admin.beginningOf(partition), to, record -> {
            int found = Arrays.binarySearch(keys, hash(Utils.toNullableArray(record.key())));
            if (found >= 0) {
                firsts[found] = Math.min(firsts[found], record.offset());
            }
            return true;
        });
    }

    boolean covers(long offset) {
        return from <= offset && offset < to;
    }

    boolean foundOneBefore(byte[] key, long offset) {
        int found = Arrays.binarySearch(keys, hash(key));
        return key != null && found >= 0 && firsts[found] < offset;
    }

    /** Whether the answers hold though the consumer was given nothing at these offsets. What is still there was aborted. */
    boolean accountsFor(long start, long end) {
        int[] missing = {countBelow(end) - countBelow(start)};
        if (missing[0] > 0) {
            var _ = scan(start, Math.min(end, to), _ -> --missing[0] > 0);
        }
        return start >= from && missing[0] == 0;
    }

    private int countBelow(long offset) {
        int found = Arrays.binarySearch(offsets, offset);
        return found >= 0 ? found : -found - 1;
    }

    /** Gives the records between these offsets for as long as they are wanted, and returns where it has ended. */
    private long scan(long start, long end, Predicate<Record> wantsMore) {
        var limit = new HashMap<>(Map.of(partition, end));
        fetcher.fetchAll(Map.of(partition, start), limit, (_, batch) -> {
            if (Thread.currentThread().isInterrupted()) {
                throw Halt.restarting("it was interrupted while it searched " + partition);
            } else if (batch.isControlBatch() || batch.baseOffset() >= limit.get(partition)) {
                return;
            }
            for (Record record : batch) {
                if (record.offset() >= start && record.offset() < limit.get(partition) && !wantsMore.test(record)) {
                    limit.put(partition, record.offset() + 1);
                }
            }
        });
        return limit.get(partition);
    }

    private static long hash(byte[] key) {
        return key == null ? 0 : UUID.nameUUIDFromBytes(key).getMostSignificantBits();
    }
}
