package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Trace;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The trace of all large partitions' pages, and what one update writes to it. A row is the partition's key, the rest of the page's start
 * in hexadecimal, and the page. Starts descend, so that the first row from a position on is the page that has it.
 */
final class PageIndex {
    /** Consecutive pages of one partition. */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    private record Stretch(byte[] partition, WeightedBatch rows) {
        static final Stretch NONE = new Stretch(null, WeightedBatch.EMPTY);
    }

    private static final int MOST_SCANS_FORWARD = 4;

    private final StoredPages pages;
    private final Trace stored;
    private final int keyWidth;
    private final WorkContext work;
    private final BitSet columns = new BitSet();
    private final List<Object[]> written = new ArrayList<>();

    /** By partition. Most changes are appends, and need no other page. */
    private final Map<byte[], List<RowPage>> lastPages = new TreeMap<>(Arrays::compareUnsigned);

    private Stretch recent = Stretch.NONE;
    private Stretch ending = Stretch.NONE;
    private int scansForward;

    PageIndex(StoredPages pages, WorkContext work) {
        this.pages = pages;
        stored = pages.trace();
        this.work = work;
        keyWidth = stored.shape().partitionWidth();
        columns.set(keyWidth, keyWidth + 2);
    }

    static Trace empty(int keyWidth) {
        RowOrder order = RowOrder.byKey(keyWidth).then(new RowOrder.Key(keyWidth, true, false));
        return Trace.empty(new BatchShape(order, keyWidth + 2, keyWidth, new Combine.KeepLatest(), keyWidth));
    }

    List<String> folds() {
        return pages.folds();
    }

    /** For a read, the pages of a partition with all that some calls need. {@code complete} writes them, unless an earlier read has. */
    PageIndex completed(byte[] partition, List<StackedCall> calls, Consumer<PageIndex> complete) {
        Trace made = pages.completed(partition, calls, () -> {
            var blank = new PageIndex(new StoredPages(Trace.empty(stored.shape()), folds()), work);
            complete.accept(blank);
            return blank.after().trace();
        });
        return new PageIndex(new StoredPages(made, folds()), work);
    }

    /** Sets the flag of each key that has pages, and fetches so many of the last of each. */
    void flagPaged(Keys keys, int pagesOfAnAppend, boolean[] flags) {
        if (stored.runs().isEmpty()) {
            return;
        }
        KeyedCursor found = stored.lookupFirst(keys, pagesOfAnAppend, columns, work);
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {
            for (int row = 0; row < rows.size(); row++) {
                if (rows.weights()[row] > 0) {
                    byte[] partition = keys.encoded().get(found.keyIndexes()[row]);
                    flags[found.keyIndexes()[row]] = true;
                    lastPages.computeIfAbsent(partition, _ -> new ArrayList<>()).add(decode(partition, rows, row));
                }
            }
        }
    }

    /** The stored page that has a position. Null if the partition has no pages. */
    RowPage find(byte[] partition, byte[] position) {
        RowPage known = atHand(partition, position, false);
        return known != null
                ? known
                : scan(partition, PositionRange.within(partition).from(positionOf(partition, position)));
    }

    /** The same for the page that starts there. Those after it are often needed too, as for a running sum, so it first tries the partition's last.
     * A scan goes backwards, and so gives only one of them. After a few such scans it reads all that are left in one. */
    RowPage findNext(byte[] partition, byte[] position) {
        RowPage known = atHand(partition, position, false);
        if (known == null && !Arrays.equals(ending.partition, partition)) {
            ending = read(partition, PositionRange.within(partition));
            scansForward = 0;
        } else if (known == null && ++scansForward > MOST_SCANS_FORWARD) {
            byte[] end =
                    PositionRange.ALL.after(positionOf(partition, position)).start();
            List<WeightedBatch> rest = stored.scan(
                            PositionRange.within(partition).before(end), columns, work)
                    .toList();
            ending = new Stretch(
                    partition,
                    rest.isEmpty() ? WeightedBatch.EMPTY : stored.shape().concatenate(rest));
        }
        return known != null ? known : find(partition, position);
    }

    /** The same for the page that ends there. */
    RowPage findBefore(byte[] partition, byte[] position) {
        RowPage known = atHand(partition, position, true);
        return known != null
                ? known
                : scan(partition, PositionRange.within(partition).after(positionOf(partition, position)));
    }

    private RowPage scan(byte[] partition, PositionRange range) {
        recent = read(partition, range);
        return recent.rows.size() == 0 ? null : decode(partition, recent.rows, 0);
    }

    private Stretch read(byte[] partition, PositionRange range) {
        return new Stretch(partition, SliceScan.nextRows(stored.scan(range, columns, work)));
    }

    /** Null unless it has been read already. */
    private RowPage atHand(byte[] partition, byte[] position, boolean endsThere) {
        for (RowPage last : lastPages.getOrDefault(partition, List.of())) {
            if (Arrays.compareUnsigned(last.start, position) < (endsThere ? 0 : 1)) {
                return last;
            }
        }
        RowPage found = among(recent, partition, position, endsThere);
        return found != null ? found : among(ending, partition, position, endsThere);
    }

    private RowPage among(Stretch pages, byte[] partition, byte[] position, boolean endsThere) {
        if (!Arrays.equals(pages.partition, partition)) {
            return null;
        }
        String wanted = rest(partition, position);
        int row = Positions.first(
                0,
                pages.rows.size(),
                each -> ((String) pages.rows.get(keyWidth, each)).compareTo(wanted) < (endsThere ? 0 : 1));
        if (row == pages.rows.size()) {
            return null;
        }
        RowPage page = decode(partition, pages.rows, row);
        return (endsThere ? Arrays.equals(page.end, position) : page.reaches(position)) ? page : null;
    }

    private RowPage decode(byte[] partition, WeightedBatch rows, int row) {
        var start = new ByteWriter();
        start.writeBytes(partition);
        start.writeBytes(HexFormat.of().parseHex((String) rows.get(keyWidth, row)));
        return RowPage.decode(start.toByteArray(), (ArrayValue) rows.get(keyWidth + 1, row));
    }

    private static byte[] positionOf(byte[] partition, byte[] start) {
        var position = new ByteWriter();
        position.writeBytes(partition);
        KeyCodec.write(position, rest(partition, start), true, false);
        return position.toByteArray();
    }

    private static String rest(byte[] partition, byte[] start) {
        return HexFormat.of().formatHex(start, partition.length, start.length);
    }

    /** @param page null deletes the one that starts there */
    void write(byte[] partition, byte[] start, ArrayValue page) {
        var row = new Object[keyWidth + 2];
        var key = new ByteReader(partition);
        for (int column = 0; column < keyWidth; column++) {
            row[column] = KeyCodec.read(key);
        }
        row[keyWidth] = rest(partition, start);
        row[keyWidth + 1] = page;
        written.add(row);
    }

    StoredPages after() {
        if (written.isEmpty()) {
            return pages;
        }
        var vectors = new Vector[keyWidth + 2];
        Arrays.setAll(
                vectors,
                column -> Vectors.of(written.stream().map(row -> row[column]).toArray(), written.size()));
        long[] weights = written.stream()
                .mapToLong(row -> row[keyWidth + 1] == null ? -1 : 1)
                .toArray();
        return new StoredPages(stored.insert(new WeightedBatch(vectors, weights, weights.length), work), folds());
    }
}
