package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ArrayValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The pages of one partition that a pass has needed so far. A partition that has none stored is one page. */
final class PageCache {
    /** Pages grow with the number that are held, so that a partition of a million rows takes some thousands. */
    private static final int PAGES_FOR_EACH_ROW = 8;

    private static final int BYTES_OF_A_WIDE_ROW = 1 << 10;
    private static final int MOST_BYTES_KEPT = 256 << 10;

    /** The rows of a page as it was before it was revised, and perhaps cut. */
    private record Revised(PositionRange range, PartitionSlice rows) {
        boolean reaches(byte[] end) {
            return range.end().length == 0 || (end.length > 0 && Arrays.compareUnsigned(end, range.end()) <= 0);
        }
    }

    private final Calculation calculation;
    private final RankingPass pass;
    private final PageIndex index;
    private final byte[] partition;
    private final NavigableMap<byte[], RowPage> held = new TreeMap<>(Arrays::compareUnsigned);

    /** By their starts. They are computed next, and need not be read again for that. */
    private final NavigableMap<byte[], Revised> revised = new TreeMap<>(Arrays::compareUnsigned);

    private long revisedBytes;

    PageCache(Calculation calculation, RankingPass pass, PageIndex index, byte[] partition) {
        this.calculation = calculation;
        this.pass = pass;
        this.index = index;
        this.partition = partition;
    }

    RowPage first() {
        return at(partition);
    }

    /** Null after the last. */
    RowPage next(RowPage page) {
        return page.isLast() ? null : at(page.end);
    }

    /** The same where all later pages may be needed too. */
    private RowPage nextOfMany(RowPage page) {
        RowPage known = valueOf(held.floorEntry(page.end));
        return known != null && known.reaches(page.end) ? known : hold(index.findNext(partition, page.end));
    }

    /** Null before the first. */
    RowPage previous(RowPage page) {
        if (isFirst(page)) {
            return null;
        }
        RowPage known = valueOf(held.lowerEntry(page.start));
        return known != null && Arrays.equals(known.end, page.start)
                ? known
                : hold(index.findBefore(partition, page.start));
    }

    boolean isFirst(RowPage page) {
        return page.start.length == partition.length;
    }

    RowPage at(byte[] position) {
        RowPage known = valueOf(held.floorEntry(position));
        return known != null && known.reaches(position) ? known : hold(index.find(partition, position));
    }

    private RowPage hold(RowPage found) {
        if (found == null) {
            var whole = new RowPage(partition);
            for (RowPage.Moment moment : List.of(whole.before, whole.after)) {
                moment.prefix = calculation.nothingAround().prefix();
                moment.suffix = calculation.nothingAround().suffix();
            }
            return hold(whole);
        }
        if (pass.goal() == RankingPass.Goal.READ) {
            found.before.summary = null;
            found.changed = true;
        }
        held.putIfAbsent(found.start, found);
        return found;
    }

    /** The first dirty page from a position on, or null. In a read all are dirty. */
    RowPage firstDirty(byte[] from) {
        if (pass.goal() == RankingPass.Goal.READ) {
            return at(from);
        }
        RowPage page = valueOf(held.ceilingEntry(from));
        while (page != null && !page.isDirty()) {
            page = valueOf(held.higherEntry(page.start));
        }
        return page;
    }

    private static <V> V valueOf(Map.Entry<byte[], V> entry) {
        return entry == null ? null : entry.getValue();
    }

    PositionRange range(RowPage first, RowPage last) {
        return new PositionRange(partition, first.start, last.end);
    }

    /** Its rows, slice by slice, and then null. */
    Supplier<PartitionSlice> read(PositionRange range) {
        Revised known = valueOf(revised.floorEntry(range.start()));
        if (known == null || !known.reaches(range.end())) {
            return pass.scan(range)::next;
        }
        boolean isWhole =
                Arrays.equals(range.start(), known.range.start()) && Arrays.equals(range.end(), known.range.end());
        return new ArrayDeque<>(List.of(isWhole ? known.rows : known.rows.within(range)))::poll;
    }

    /** Gives no rows. It sums up a page's rows anew, and cuts it if it has grown. */
    BatchCursor revise(RowPage page) {
        return new Revision(page);
    }

    /** Once all changed pages have been revised, this carries their summaries outward for as long as they make a difference. */
    PageCache propagate() {
        for (RowPage page = valueOf(held.firstEntry()); page != null; page = valueOf(held.higherEntry(page.start))) {
            Object[] prefix = prefixAfter(page.after);
            if (!page.isLast() && !Arrays.equals(prefix, prefixAfter(page.before))) {
                nextOfMany(page).after.prefix = prefix;
                pass.work().check();
            }
        }
        for (RowPage page = valueOf(held.lastEntry()); page != null; page = valueOf(held.lowerEntry(page.start))) {
            Object[] suffix = suffixBefore(page.after);
            if (!isFirst(page) && !Arrays.equals(suffix, suffixBefore(page.before))) {
                previous(page).after.suffix = suffix;
                pass.work().check();
            }
        }
        return this;
    }

    private Object[] prefixAfter(RowPage.Moment page) {
        return page.summary == null ? page.prefix : calculation.extendPrefix(page.prefix, page.summary);
    }

    private Object[] suffixBefore(RowPage.Moment page) {
        return page.summary == null ? page.suffix : calculation.extendSuffix(page.summary, page.suffix);
    }

    /** The last call. A page that shows no row leaves its range to the one before it, or if there is none, to the one after it. */
    void save() {
        RowPage kept = null;
        boolean lostFirst = false;
        for (RowPage page = valueOf(held.firstEntry()); page != null; ) {
            if (page.after.summary != null) {
                write(kept);
                kept = page;
                if (lostFirst) {
                    delete(page);
                    kept = RowPage.decode(partition, page.encode());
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

    private void write(RowPage page) {
        ArrayValue encoded = page == null ? null : page.encode();
        if (encoded != null && !encoded.equals(page.stored)) {
            index.write(partition, page.start, encoded);
        }
    }

    private void delete(RowPage page) {
        if (page.stored != null) {
            index.write(partition, page.start, null);
        }
    }

    private final class Revision implements BatchCursor {
        private final List<RowPage> pieces = new ArrayList<>();
        private final List<PartitionSlice> read = new ArrayList<>();
        private final SliceScan slices;
        private final byte[] end;
        private final Object[] suffix;

        /** Pages that no change has needed yet are as large as blocks. */
        private final boolean coarse;

        private WeightedBatch earlierRows;

        Revision(RowPage page) {
            slices = pass.scan(range(page, page));
            end = page.end;
            suffix = page.before.suffix;
            coarse = page.stored == null
                    && (pass.goal() == RankingPass.Goal.ATTACH || pass.goal() == RankingPass.Goal.READ);
            page.size = 0;
            page.changed = false;
            page.before.summary = null;
            page.after.summary = null;
            pieces.add(page);
        }

        @Override
        public WeightedBatch next() {
            PartitionSlice slice = slices.next();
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

        private void add(PartitionSlice slice) {
            long bytes = slice.rows().heapBytes();
            long rowSize = 1 + bytes / slice.size() / BYTES_OF_A_WIDE_ROW;
            for (int from = 0, until; from < slice.size(); from = until) {
                if (pieces.getLast().size >= wantedSize()) {
                    pieces.add(new RowPage(pass.boundBefore(slice.rows(), from, earlierRows)));
                }
                RowPage piece = pieces.getLast();
                until = (int) Math.min(slice.size(), from + Math.ceilDiv(wantedSize() - piece.size, rowSize));
                piece.size += rowSize * (until - from);
                piece.changed |= !Arrays.equals(slice.before(), from, until, slice.after(), from, until);
                append(piece.before, summarize(slice, slice.before(), from, until));
                append(piece.after, summarize(slice, slice.after(), from, until));
            }
            earlierRows = slice.rows();
            revisedBytes += bytes;
            if (revisedBytes <= MOST_BYTES_KEPT) {
                read.add(slice);
            }
        }

        private Object[] summarize(PartitionSlice slice, long[] weights, int from, int until) {
            return PartitionSlice.showsAny(weights, from, until)
                    ? calculation.summarize(slice, weights, from, until)
                    : null;
        }

        private void append(RowPage.Moment page, Object[] later) {
            if (later != null) {
                page.summary = page.summary == null ? later : calculation.combine(page.summary, later);
            }
        }

        private void finish() {
            if (revisedBytes <= MOST_BYTES_KEPT) {
                byte[] start = pieces.getFirst().start;
                revised.put(
                        start,
                        new Revised(
                                new PositionRange(partition, start, end),
                                PartitionSlice.concatenate(pass.shape(), read)));
            }
            if (pieces.size() > 1 && pieces.getLast().size < wantedSize()) {
                RowPage rest = pieces.removeLast();
                RowPage last = pieces.getLast();
                last.size += rest.size;
                last.changed |= rest.changed;
                append(last.before, rest.before.summary);
                append(last.after, rest.after.summary);
            }
            for (int number = 1; number < pieces.size(); number++) {
                pieces.get(number).before.prefix = prefixAfter(pieces.get(number - 1).before);
            }
            RowPage later = null;
            for (RowPage piece : pieces.reversed()) {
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
