package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A store's rows for some keys, of which a large one gives only those whose spans meet some stretches. The first rows of all keys are
 * looked up together, which is the end of it for most. Each other key is then scanned, skipping what cannot meet.
 */
final class SpanLookup {
    /** To read so many rows costs about what one seek does. */
    private static final int MOST_LOOKED_UP = 128;

    private final StoreRows stored;
    private final Keys keys;
    private final BitSet columns;
    private final IntFunction<SpanStretches> wanted;
    private final int limit;
    private final WorkContext work;
    private final int mostLookedUp;
    private KeyedCursor first;

    // For each key: how many rows the lookup gave, the last one's span, and how many of them had that.
    private final int[] given;
    private final long[] lastSpans;
    private final int[] givenOfLastSpan;
    private final boolean[] cutShort;

    private int key = -1;

    /** The rest are of the key that is being scanned. This is null between keys. */
    private SpanStretches stretches;

    private BatchCursor scan;
    private long found;

    /** @param limit after so many rows of a key, its scan may end */
    SpanLookup(
            StoreRows stored,
            Keys keys,
            BitSet columns,
            IntFunction<SpanStretches> wanted,
            int limit,
            WorkContext work) {
        this.stored = stored;
        this.keys = keys;
        this.columns = columns;
        this.wanted = wanted;
        this.limit = limit;
        this.work = work;
        mostLookedUp = Math.min(MOST_LOOKED_UP, work.sizes().blockRows());
        first = stored.lookupFirst(keys, mostLookedUp, columns, work);
        given = new int[keys.size()];
        lastSpans = new long[keys.size()];
        givenOfLastSpan = new int[keys.size()];
        cutShort = new boolean[keys.size()];
    }

    /** Whether the limit may have hidden some of a key's rows. */
    boolean wasCutShort(int index) {
        return cutShort[index];
    }

    /** Stored rows, each with the index of its key. Null at the end. */
    KeyedRows next() {
        WeightedBatch rows = first == null ? null : first.next();
        if (rows != null) {
            return rows.size() == 0 ? KeyedRows.EMPTY : noted(new KeyedRows(rows, first.keyIndexes()));
        }
        first = null;
        while (stretches == null && key + 1 < keys.size()) {
            if (given[++key] == mostLookedUp) {
                stretches = wanted.apply(key);
                found = 0;
                seek(stretches.firstMeetingFrom(lastSpans[key]));
            }
        }
        return stretches == null ? null : scanOn();
    }

    private KeyedRows noted(KeyedRows rows) {
        long[] spans = spansOf(rows.rows());
        for (int row = 0; row < rows.size(); row++) {
            int index = rows.keys()[row];
            givenOfLastSpan[index] =
                    given[index]++ > 0 && lastSpans[index] == spans[row] ? givenOfLastSpan[index] + 1 : 1;
            lastSpans[index] = spans[row];
        }
        return rows;
    }

    private long[] spansOf(WeightedBatch rows) {
        return SpanColumns.read(rows.columns()[keys.width()], rows.size());
    }

    private void seek(long span) {
        if (span == SpanColumns.NONE) {
            stretches = null;
            return;
        }
        byte[] prefix = keys.encoded().get(key);
        var position = new ByteWriter();
        position.writeBytes(prefix);
        KeyCodec.write(position, LongForm.INTEGER, span);
        scan = stored.read(List.of(PositionRange.within(prefix).from(position.toByteArray())), columns, work);
    }

    private KeyedRows scanOn() {
        WeightedBatch rows = scan.next();
        if (rows == null || rows.size() == 0) {
            stretches = rows == null ? null : stretches;
            return KeyedRows.EMPTY;
        }
        long[] spans = spansOf(rows);
        var kept = new int[rows.size()];
        int count = 0;
        long next = 0;
        for (int row = 0; row < kept.length; row++) {
            next = spans[row] < next ? next : stretches.firstMeetingFrom(spans[row]);
            boolean isGiven = spans[row] == lastSpans[key] && givenOfLastSpan[key]-- > 0;
            kept[count] = row;
            count += spans[row] == next && next != SpanColumns.NONE && !isGiven ? 1 : 0;
        }
        work.countSteps(rows.size() - count);
        var indexes = new int[count];
        Arrays.fill(indexes, key);
        found += count;
        if (found >= limit) {
            cutShort[key] = true;
            stretches = null;
        } else if (next == SpanColumns.NONE || (next > spans[kept.length - 1] && 4 * count <= kept.length)) {
            // Where much of a batch was wanted, the next stretch is likely to be near.
            seek(next);
        }
        return count == 0
                ? KeyedRows.EMPTY
                : new KeyedRows(count == kept.length ? rows : rows.select(kept, count), indexes);
    }
}
