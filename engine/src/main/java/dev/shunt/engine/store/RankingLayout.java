package dev.shunt.engine.store;

import dev.shunt.algebra.SortKey;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.expression.Evaluator;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCodec;
import java.util.Arrays;
import java.util.BitSet;

/** A ranking keeps its rows in order but not their ranks, which are counted on reading. */
final class RankingLayout implements StoreReader {
    private final Store.Ranking ranking;
    private final Evaluator[] order;

    /** All the rows by their entries' keys, whatever their rank. */
    final MultisetLayout entries;

    RankingLayout(Store.Ranking ranking) {
        this.ranking = ranking;
        this.order = ranking.order().stream()
                .map(key -> Evaluator.lenient(key.value()))
                .toArray(Evaluator[]::new);
        this.entries = new MultisetLayout(
                ranking.id(), ranking.keyWidth() + order.length, new BitSet(), false, this::segmentOrder);
    }

    private RowOrder segmentOrder(int width) {
        int rowWidth = width - order.length;
        RowOrder by = RowOrder.byKey(ranking.keyWidth());
        for (int index = 0; index < order.length; index++) {
            SortKey key = ranking.order().get(index);
            by = by.then(new RowOrder.Key(rowWidth + index, key.descending(), key.nullsFirst()));
        }
        return by.thenByRow(rowWidth);
    }

    void writeEntryKey(ByteWriter writer, Object[] row) {
        for (int column = 0; column < ranking.keyWidth(); column++) {
            KeyCodec.write(writer, row[column]);
        }
        for (int index = 0; index < order.length; index++) {
            SortKey key = ranking.order().get(index);
            KeyCodec.write(writer, order[index].evaluate(row), key.descending(), key.nullsFirst());
        }
        RowCodec.writeRow(writer, row);
    }

    /** Where the row starts in an entry's key. Entries that agree up to there are tied. */
    int rowStart(byte[] entryKey) {
        return Keys.lengthOf(entryKey, ranking.keyWidth() + order.length);
    }

    /** The row as it was fed. */
    private Object[] decode(byte[] entryKey) {
        return RowCodec.readRow(new ByteReader(entryKey, rowStart(entryKey)));
    }

    /** Decodes an entry once for all its copies, which come one after another. For one thread. */
    final class Rows {
        private byte[] entryKey;
        private Object[] fed;

        Object[] of(byte[] key, long rank) {
            if (key != entryKey) {
                EpochGuard.hold(2 * LongValues.beyondOrdinary(key.length));
                entryKey = key;
                fed = decode(key);
            }
            Object[] row = Arrays.copyOf(fed, fed.length + 1);
            row[fed.length] = rank;
            return row;
        }
    }

    @Override
    public RankingScan scan(StateReader state, RowScan.Range range) {
        return new RankingScan(ranking, this, state, range);
    }

    /** A position is a partition's key, and a bookmark goes on beyond that. */
    @Override
    public RowScan resume(StateReader state, byte[] from) {
        return from.length > 0 && Keys.lengthOf(from, ranking.keyWidth()) < from.length
                ? RankingScan.atBookmark(ranking, this, state, from)
                : StoreReader.super.resume(state, from);
    }
}
