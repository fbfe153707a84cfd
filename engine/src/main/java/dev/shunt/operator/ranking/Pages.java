package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ArrayValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The pages of one partition that a pass has needed so far. A partition that has none stored is one page. */
final class Pages {
    /** Pages grow with the number that are held, so that a partition of a million rows takes some thousands. */
    private static final int PAGES_FOR_EACH_ROW = 8;

    private static final int BYTES_OF_A_WIDE_ROW = 1 << 10;

    private final Calculation calculation;
    private final Pass pass;
    private final PageIndex index;
    private final byte[] partition;
    private final NavigableMap<byte[], Page> held = new TreeMap<>(Arrays::compareUnsigned);

    Pages(Calculation calculation, Pass pass, PageIndex index, byte[] partition) {
        this.calculation = calculation;
        this.pass = pass;
        this.index = index;
        this.partition = partition;
    }

    Page first() {
        return at(partition);
    }

    /** Null after the last. */
    Page next(Page page) {
        return page.isLast() ? null : at(page.end);
    }

    /** Null before the first. */
    Page previous(Page page) {
        if (isFirst(page)) {
            return null;
        }
        Page known = valueOf(held.lowerEntry(page.start));
        return known != null && Arrays.equals(known.end, page.start)
                ? known
                : hold(index.findBefore(partition, page.start));
    }

    boolean isFirst(Page page) {
        return page.start.length == partition.length;
    }

    Page at(byte[] position) {
        Page known = valueOf(held.floorEntry(position));
        return known != null && (known.isLast() || Arrays.compareUnsigned(position, known.end) < 0)
                ? known
                : hold(index.find(partition, position));
    }

    private Page hold(List<Page> found) {
        if (found.isEmpty()) {
            var whole = new Page(partition);
            for (Page.Moment moment : List.of(whole.before, whole.after)) {
                moment.prefix = calculation.nothingAround().prefix();
                moment.suffix = calculation.nothingAround().suffix();
            }
            return hold(List.of(whole));
        }
        for (Page page : found) {
            if (pass.goal() == Pass.Goal.READ) {
                page.before.summary = null;
                page.changed = true;
            }
            held.putIfAbsent(page.start, page);
        }
        return found.getFirst();
    }

    /** The first dirty page from a position on, or null. In a read all are dirty. */
    Page firstDirty(byte[] from) {
        if (pass.goal() == Pass.Goal.READ) {
            return at(from);
        }
        Page page = valueOf(held.ceilingEntry(from));
        while (page != null && !page.isDirty()) {
            page = valueOf(held.higherEntry(page.start));
        }
        return page;
    }

    private static Page valueOf(Map.Entry<byte[], Page> entry) {
        return entry == null ? null : entry.getValue();
    }

    PositionRange range(Page first, Page last) {
        return new PositionRange(partition, first.start, last.end);
    }

    /** Gives no rows. It sums up a page's rows anew, and cuts it if it has grown. */
    BatchCursor revise(Page page) {
        return new Revision(page);
    }

    /** Once all changed pages have been revised, this carries their summaries outward for as long as they make a difference. */
    Pages propagate() {
        for (Page page = valueOf(held.firstEntry()); page != null; page = valueOf(held.higherEntry(page.start))) {
            Object[] prefix = prefixAfter(page.after);
            if (!page.isLast() && !Arrays.equals(prefix, prefixAfter(page.before))) {
                next(page).after.prefix = prefix;
                pass.work().check();
            }
        }
        for (Page page = valueOf(held.lastEntry()); page != null; page = valueOf(held.lowerEntry(page.start))) {
            Object[] suffix = suffixBefore(page.after);
            if (!isFirst(page) && !Arrays.equals(suffix, suffixBefore(page.before))) {
                previous(page).after.suffix = suffix;
                pass.work().check();
            }
        }
        return this;
    }

    private Object[] prefixAfter(Page.Moment page) {
        return page.summary == null ? page.prefix : calculation.extendPrefix(page.prefix, page.summary);
    }

    private Object[] suffixBefore(Page.Moment page) {
        return page.summary == null ? page.suffix : calculation.extendSuffix(page.summary, page.suffix);
    }

    /** The last call. A page that shows no row leaves its range to the one before it, or if there is none, to the one after it. */
    void save() {
        Page kept = null;
        boolean lostFirst = false;
        for (Page page = valueOf(held.firstEntry()); page != null; ) {
            if (page.after.summary != null) {
                write(kept);
                kept = page;
                if (lostFirst) {
                    delete(page);
                    kept = Page.decode(partition, page.encode());
                    kept.stored = null;
                    lostFirst = false;
                }
            } else {
                delete(page);
                lostFirst |= isFirst(page);
                if (!lostFirst) {
                    if (kept == null || !Arrays.equals(kept.end, page.start)) {
                        write(kept);
                        kept = previous(page);
                    }
                    kept.end = page.end;
                }
            }
            page = lostFirst ? next(page) : valueOf(held.higherEntry(page.start));
        }
        write(kept);
    }

    private void write(Page page) {
        ArrayValue encoded = page == null ? null : page.encode();
        if (encoded != null && !encoded.equals(page.stored)) {
            index.write(partition, page.start, encoded);
        }
    }

    private void delete(Page page) {
        if (page.stored != null) {
            index.write(partition, page.start, null);
        }
    }

    private final class Revision implements BatchCursor {
        private final List<Page> pieces = new ArrayList<>();
        private final SliceScan slices;
        private final byte[] end;
        private final Object[] suffix;

        /** Pages that no change has needed yet are as large as blocks. */
        private final boolean coarse;

        private WeightedBatch earlierRows;

        Revision(Page page) {
            slices = pass.scan(range(page, page));
            end = page.end;
            suffix = page.before.suffix;
            coarse = page.stored == null && pass.goal() != Pass.Goal.CHANGES;
            page.size = 0;
            page.changed = false;
            page.before.summary = null;
            page.after.summary = null;
            pieces.add(page);
        }

        @Override
        public WeightedBatch next() {
            Slice slice = slices.next();
            return pass.work().evaluate(() -> {
                if (slice == null) {
                    finish();
                    return null;
                }
                add(slice);
                return WeightedBatch.EMPTY;
            });
        }

        private int wantedSize() {
            int most = pass.work().sizes().blockRows();
            return coarse
                    ? most
                    : Math.clamp((held.size() + pieces.size()) / PAGES_FOR_EACH_ROW, pass.pageRows(), most);
        }

        private void add(Slice slice) {
            long rowSize = 1 + slice.rows().heapBytes() / slice.size() / BYTES_OF_A_WIDE_ROW;
            for (int from = 0, until; from < slice.size(); from = until) {
                if (pieces.getLast().size >= wantedSize()) {
                    pieces.add(new Page(boundBefore(slice.rows(), from)));
                }
                Page piece = pieces.getLast();
                until = (int) Math.min(slice.size(), from + Math.ceilDiv(wantedSize() - piece.size, rowSize));
                piece.size += rowSize * (until - from);
                piece.changed |= !Arrays.equals(slice.before(), from, until, slice.after(), from, until);
                append(piece.before, summarize(slice, slice.before(), from, until));
                append(piece.after, summarize(slice, slice.after(), from, until));
            }
            earlierRows = slice.rows();
        }

        /** The values that order the row, if the row before has others. A whole position may be very long. */
        private byte[] boundBefore(WeightedBatch rows, int row) {
            RowOrder order = pass.shape().order();
            int ordering = order.parts().size() - 1 - pass.resultColumn();
            boolean tied = row > 0
                    ? order.compare(ordering, rows, row - 1, rows, row) == 0
                    : order.compare(ordering, earlierRows, earlierRows.size() - 1, rows, row) == 0;
            return pass.leadingParts(tied ? order.parts().size() : ordering, rows, row);
        }

        private Object[] summarize(Slice slice, long[] weights, int from, int until) {
            return Slice.showsAny(weights, from, until) ? calculation.summarize(slice, weights, from, until) : null;
        }

        private void append(Page.Moment page, Object[] later) {
            if (later != null) {
                page.summary = page.summary == null ? later : calculation.combine(page.summary, later);
            }
        }

        private void finish() {
            if (pieces.size() > 1 && pieces.getLast().size < wantedSize()) {
                Page rest = pieces.removeLast();
                Page last = pieces.getLast();
                last.size += rest.size;
                last.changed |= rest.changed;
                append(last.before, rest.before.summary);
                append(last.after, rest.after.summary);
            }
            for (int number = 1; number < pieces.size(); number++) {
                pieces.get(number).before.prefix = prefixAfter(pieces.get(number - 1).before);
            }
            Page later = null;
            for (Page piece : pieces.reversed()) {
                piece.end = later == null ? end : later.start;
                piece.before.suffix = later == null ? suffix : suffixBefore(later.before);
                piece.after.prefix = piece.before.prefix;
                piece.after.suffix = piece.before.suffix;
                held.put(piece.start, piece);
                later = piece;
            }
        }
    }
}
