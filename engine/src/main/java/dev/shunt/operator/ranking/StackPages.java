package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.BatchCursors;
import dev.shunt.value.ArrayValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The pages of one partition of a stack, as far as they have been needed. None is empty, and each knows just how many rows it shows. For
 * each call with an unbounded frame, a page has a {@link Carry.Summary} and the {@link Carry} from either side. A page's {@code before}
 * has what was stored, and its {@code after} what holds now.
 */
final class StackPages {
    /** The partition's rows at the moment that the pages are for. */
    interface Rows {
        BatchCursor scan(PositionRange range, BitSet columns);
    }

    /** Stands for a fold that has yet to be computed, and equals no other. */
    static final Object UNKNOWN = new Object();

    /** Pages grow with the number that are cut, so that a partition of a million rows takes some thousands. */
    private static final int PAGES_FOR_EACH_ROW = 8;

    private static final int BYTES_OF_A_WIDE_ROW = 1 << 10;

    final byte[] partition;
    private final Rows rows;
    private final RankingPass pass;
    private final PageIndex index;
    private final List<String> folds;
    private final NavigableMap<byte[], RowPage> held = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableSet<byte[]> removed = new TreeSet<>(Arrays::compareUnsigned);

    /** Whether all pages are held, so that the index has nothing to add. */
    private boolean holdsAll;

    StackPages(Rows rows, RankingPass pass, PageIndex index, byte[] partition) {
        this.rows = rows;
        this.pass = pass;
        this.index = index;
        this.partition = partition;
        folds = index.folds();
    }

    /** The same pages, to be revised for other rows. */
    StackPages successor(Rows otherRows) {
        var next = new StackPages(otherRows, pass, index, partition);
        next.holdsAll = holdsAll;
        for (RowPage page : held.values()) {
            next.held.put(page.start, page.copy());
        }
        return next;
    }

    /** No pages, to be cut anew for other rows. Once they are saved, these are gone. */
    StackPages replacement(Rows otherRows) {
        holdAll();
        var next = new StackPages(otherRows, pass, index, partition);
        next.holdsAll = true;
        next.removed.addAll(held.keySet());
        return next;
    }

    BatchCursor scan(byte[] from, byte[] until, BitSet columns) {
        return BatchCursors.map(
                rows.scan(new PositionRange(partition, from, until), columns),
                batch -> batch.whereWeight(weight -> weight > 0));
    }

    int placeOf(StackedCall call) {
        return folds.indexOf(call.digest);
    }

    /** Null if there are no pages. */
    RowPage at(byte[] position) {
        RowPage known = valueOf(held.floorEntry(position));
        return (known != null && known.reaches(position)) ? known : hold(() -> index.find(partition, position));
    }

    /** Null after the last. */
    RowPage next(RowPage page) {
        return page.isLast() ? null : at(page.end);
    }

    /** The same where all later pages may be needed too. */
    private RowPage nextOfMany(RowPage page) {
        RowPage known = page.isLast() ? null : held.get(page.end);
        return known != null || page.isLast() ? known : hold(() -> index.findNext(partition, page.end));
    }

    /** Null before the first. */
    RowPage previous(RowPage page) {
        if (isFirst(page)) {
            return null;
        }
        RowPage known = valueOf(held.lowerEntry(page.start));
        return known != null && Arrays.equals(known.end, page.start)
                ? known
                : hold(() -> index.findBefore(partition, page.start));
    }

    boolean isFirst(RowPage page) {
        return page.start.length == partition.length;
    }

    private static RowPage valueOf(Map.Entry<byte[], RowPage> entry) {
        return entry == null ? null : entry.getValue();
    }

    private RowPage hold(Supplier<RowPage> stored) {
        RowPage found = holdsAll ? null : stored.get();
        if (found == null) {
            holdsAll = true;
            return null;
        }
        RowPage page = found.copy();
        for (RowPage.Moment moment : List.of(page.before, page.after)) {
            moment.summary = widened(moment.summary, UNKNOWN);
            moment.prefix = widened(moment.prefix, isFirst(page) ? null : UNKNOWN);
            moment.suffix = widened(moment.suffix, page.isLast() ? null : UNKNOWN);
        }
        held.put(page.start, page);
        return page;
    }

    /** With a place for each call that has come since it was written. */
    private Object[] widened(Object[] values, Object filler) {
        Object[] all = Arrays.copyOf(values, folds.size());
        Arrays.fill(all, Math.min(values.length, all.length), all.length, filler);
        return all;
    }

    /** Cuts the partition into pages if it has none. Afterwards it has none only if it shows no row. */
    void cutIfUnpaged(byte[] anyPosition) {
        if (at(anyPosition) == null) {
            RowPage whole = blank(partition);
            for (RowPage.Moment moment : List.of(whole.before, whole.after)) {
                Arrays.fill(moment.prefix, null);
                Arrays.fill(moment.suffix, null);
            }
            held.put(partition, whole);
            revise(whole, pass.goal() != RankingPass.Goal.CHANGES);
        }
    }

    /** Whether the pages were written without a call. Either all of a partition's were, or none. */
    boolean lack(StackedCall call, byte[] anyPosition) {
        RowPage page = at(anyPosition);
        return page != null && call.isFolded() && page.after.summary[placeOf(call)] == UNKNOWN;
    }

    void holdAll() {
        for (RowPage page = holdsAll ? null : at(partition); page != null; page = nextOfMany(page)) {
            pass.work().check();
        }
        holdsAll = true;
    }

    /** In order. Pages may be added meanwhile. */
    Iterable<RowPage> held() {
        return () -> Stream.iterate(
                        valueOf(held.firstEntry()), Objects::nonNull, page -> valueOf(held.higherEntry(page.start)))
                .iterator();
    }

    private RowPage blank(byte[] start) {
        var page = new RowPage(start);
        for (RowPage.Moment moment : List.of(page.before, page.after)) {
            moment.summary = widened(new Object[0], UNKNOWN);
            moment.prefix = moment.summary.clone();
            moment.suffix = moment.summary.clone();
        }
        return page;
    }

    /**
     * Counts a page's rows anew, cuts it if it has grown, and gives its range to a neighbour if it is empty. Those before it must be up to date.
     *
     * @param coarse whether the pieces are to be as large as blocks, as no change has needed them yet
     */
    void revise(RowPage revised, boolean coarse) {
        RowPage page = revised;
        List<RowPage> pieces = cut(page, page.start, coarse);
        while (page.size == 0) {
            // No retracted row is read again, or emptying many pages would take their number squared.
            boolean takesTheNext = isFirst(page);
            byte[] uncounted = page.end;
            page = merged(page);
            if (page == null || !takesTheNext) {
                return;
            }
            pieces = cut(page, uncounted, coarse);
        }
        if (pieces.size() > 1) {
            RowPage last = pieces.getLast();
            RowPage inner = blank(partition);
            last.end = page.end;
            last.before.suffix = page.before.suffix;
            last.after.suffix = page.after.suffix;
            page.before.suffix = inner.before.suffix;
            page.after.suffix = inner.after.suffix;
            forget(page);
        }
        for (int piece = 1; piece < pieces.size(); piece++) {
            pieces.get(piece - 1).end = pieces.get(piece).start;
            held.put(pieces.get(piece).start, pieces.get(piece));
        }
    }

    private static void forget(RowPage page) {
        Arrays.fill(page.before.summary, UNKNOWN);
        Arrays.fill(page.after.summary, UNKNOWN);
    }

    /** An empty page and a neighbour as one. Null if it has none. */
    private RowPage merged(RowPage empty) {
        RowPage earlier = isFirst(empty) ? empty : previous(empty);
        RowPage later = isFirst(empty) ? next(empty) : empty;
        RowPage gone = later == null ? empty : later;
        held.remove(gone.start);
        removed.add(gone.start);
        if (later == null) {
            holdsAll = true;
            return null;
        }
        earlier.end = later.end;
        earlier.before.suffix = later.before.suffix;
        earlier.after.suffix = later.after.suffix;
        forget(earlier);
        return earlier;
    }

    /** The first piece is the page itself. Only starts and sizes are set. It has no rows before {@code start}. */
    private List<RowPage> cut(RowPage page, byte[] start, boolean coarse) {
        var pieces = new ArrayList<>(List.of(page));
        int most = pass.work().sizes().blockRows();
        page.size = 0;
        long filled = 0;
        int wanted = 0;
        WeightedBatch earlier = null;
        RowOrder order = pass.shape().order();
        int ordering = pass.orderingParts();
        BatchCursor all = scan(
                start,
                page.end,
                coarse ? order.columns(ordering) : pass.readingAllColumns().read());
        for (WeightedBatch batch = SliceScan.nextRows(all); batch.size() > 0; batch = SliceScan.nextRows(all)) {
            pass.work().countSteps(batch.size());
            pass.work().check();
            long rowSize = 1 + batch.heapBytes() / batch.size() / BYTES_OF_A_WIDE_ROW;
            for (int from = 0, until; from < batch.size(); from = until) {
                wanted = coarse ? most : Math.clamp(pieces.size() / PAGES_FOR_EACH_ROW, pass.pageRows(), most);
                // Rows tie only in the middle of a patch, and then stay together.
                if (filled >= wanted
                        && (from > 0
                                ? order.compare(ordering, batch, from - 1, batch, from) != 0
                                : order.compare(ordering, earlier, earlier.size() - 1, batch, from) != 0)) {
                    pieces.add(blank(pass.boundBefore(batch, from, earlier)));
                    filled = 0;
                }
                until = (int) Math.min(batch.size(), from + Math.max(1, Math.ceilDiv(wanted - filled, rowSize)));
                filled += rowSize * (until - from);
                pieces.getLast().size += until - from;
            }
            earlier = batch;
        }
        if (pieces.size() > 1 && filled < wanted) {
            long rest = pieces.removeLast().size;
            pieces.getLast().size += rest;
        }
        return pieces;
    }

    /** Once a call's summaries are all known, this carries them outward for as long as they make a difference. */
    void propagate(StackedCall call) {
        int place = placeOf(call);
        for (RowPage page = valueOf(held.firstEntry());
                page != null && call.needsPrefix();
                page = valueOf(held.higherEntry(page.start))) {
            if (!page.isLast() && differs(page, moment -> moment.prefix, place)) {
                nextOfMany(page).after.prefix[place] = Carry.encode(Carry.Summary.decode(page.after.summary[place])
                        .extendPrefix(call.function, Carry.decode(page.after.prefix[place])));
                pass.work().check();
            }
        }
        for (RowPage page = valueOf(held.lastEntry());
                page != null && call.needsSuffix();
                page = valueOf(held.lowerEntry(page.start))) {
            if (!isFirst(page) && differs(page, moment -> moment.suffix, place)) {
                previous(page).after.suffix[place] = Carry.encode(Carry.Summary.decode(page.after.summary[place])
                        .extendSuffix(call.function, Carry.decode(page.after.suffix[place])));
                pass.work().check();
            }
        }
    }

    private static boolean differs(RowPage page, Function<RowPage.Moment, Object[]> carry, int place) {
        return !Objects.equals(page.before.summary[place], page.after.summary[place])
                || !Objects.equals(carry.apply(page.before)[place], carry.apply(page.after)[place]);
    }

    /** Whether the rows around a page add up to something else than they did. */
    boolean carriesDiffer(RowPage page, StackedCall call) {
        int place = placeOf(call);
        return (call.needsPrefix() && !Objects.equals(page.before.prefix[place], page.after.prefix[place]))
                || (call.needsSuffix() && !Objects.equals(page.before.suffix[place], page.after.suffix[place]));
    }

    /** The last call. What is still unknown is what no call needs. */
    void saveTo(PageIndex target) {
        removed.stream()
                .filter(start -> !held.containsKey(start))
                .forEach(start -> target.write(partition, start, null));
        for (RowPage page : held.values()) {
            for (Object[] values : List.of(page.after.summary, page.after.prefix, page.after.suffix)) {
                Arrays.setAll(values, place -> values[place] == UNKNOWN ? null : values[place]);
            }
            ArrayValue encoded = page.encode();
            if (!encoded.equals(page.stored)) {
                target.write(partition, page.start, encoded);
            }
        }
    }
}
