package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Computes the rows of a partition's dirty pages, about a batch at a time, and the rows beside them whose frames reach those. If a frame
 * goes beyond them, it reads a page on either side as <em>context</em>, and then twice as many each time.
 */
final class DirtyPages extends StagedCursor {
    /** The pages on either side that show rows at one moment. {@code first} and {@code last} are the outermost. */
    private record Context(RowPage first, RowPage last, boolean moreBefore, boolean moreAfter) {}

    private final Calculation calculation;
    private final RankingPass pass;
    private final PageCache pages;
    private final PositionRange range;
    private final WorkContext.Reservation memory;
    private final WorkContext.Reservation memoryOfResults;

    /** The results of calls for the first row, before and after, or null. */
    private Object[] oldOfAll;

    private Object[] newOfAll;
    private RowPage nextDirty;
    private int contextPages;
    private int contextRows;

    /** No row before this position may be given any more. */
    private byte[] given;

    DirtyPages(Calculation calculation, RankingPass pass, PageCache pages, PositionRange range) {
        byte[] partition = range.prefix();
        this.range = range;
        this.calculation = calculation;
        this.pass = pass;
        this.pages = pages;
        memory = pass.work().newReservation(RankingPass.ONE_PARTITION);
        memoryOfResults = pass.work().newReservation(RankingPass.ONE_PARTITION);
        given = range.start();
        if (calculation instanceof WindowFunctions window && window.readsWholePartitions()) {
            oldOfAll = window.ofWholePartition(pass.stored(), partition, pass.work());
            newOfAll = window.ofWholePartition(pass.stored().plus(pass.added(), pass.work()), partition, pass.work());
            markFirstRow(false);
            markFirstRow(true);
        }
        nextDirty = pages.firstDirty(range.start());
    }

    private void markFirstRow(boolean isNew) {
        RowPage page = pages.first();
        while (page.moment(isNew).summary == null && !page.isLast()) {
            page = pages.next(page);
        }
        page.changed = true;
    }

    @Override
    BatchCursor nextStage() {
        if (nextDirty == null) {
            memory.close();
            memoryOfResults.close();
            return null;
        }
        RowPage first = nextDirty;
        RowPage last;
        long size = 0;
        do {
            last = nextDirty;
            size += last.size;
            nextDirty = last.isLast() || !range.contains(last.end) ? null : pages.firstDirty(last.end);
        } while (nextDirty != null
                && Arrays.equals(last.end, nextDirty.start)
                && size < Math.max(pass.work().sizes().batchRows(), contextRows));
        while (true) {
            BatchCursor changes = compute(first, last);
            if (changes != null) {
                return changes;
            }
            contextPages = Math.max(1, 2 * contextPages);
        }
    }

    /** Null if the context is too small. */
    private BatchCursor compute(RowPage first, RowPage last) {
        NavigableMap<byte[], RowPage> needed = new TreeMap<>(Arrays::compareUnsigned);
        for (RowPage page = first; page != null; page = page.equals(last) ? null : pages.next(page)) {
            needed.put(page.start, page);
        }
        List<RowPage> dirty = List.copyOf(needed.values());
        Context old = context(dirty, false, needed);
        Context now = context(dirty, true, needed);
        PartitionSlice all = read(needed.values());
        var slice = new PartitionSlice(
                all.order(), all.rows(), within(all, all.before(), old), within(all, all.after(), now), all.starts());
        Results results = calculation.evaluate(slice, around(old, false), around(now, true), pass, memoryOfResults);

        var own = new Results.Span(slice.find(first.start), slice.findEnd(last.end));
        Results.Span reached = results.around(own);
        // A dirty neighbour counts on all of these rows being done.
        int until = nextDirty != null && Arrays.equals(last.end, nextDirty.start) ? own.until() : reached.until();
        var span = new Results.Span(
                Math.max(reached.from(), slice.find(given)),
                Math.min(until, slice.findEnd(nextDirty == null ? range.end() : nextDirty.start)));
        if (!results.hasFramesOf(span, false, old.moreBefore, old.moreAfter)
                || !results.hasFramesOf(span, true, now.moreBefore, now.moreAfter)) {
            return null;
        }
        contextRows = slice.size() - (span.until() - span.from());
        if (nextDirty != null && span.until() > span.from()) {
            given = PositionRange.ALL
                    .after(slice.order().position(slice.rows(), span.until() - 1))
                    .start();
        }
        return results.changes(span.from(), span.until());
    }

    /** It passes over pages that show no row at this moment, as when a million rows are inserted between two old neighbours. */
    private Context context(List<RowPage> dirty, boolean isNew, Map<byte[], RowPage> needed) {
        RowPage first = dirty.getFirst();
        RowPage last = dirty.getLast();
        if (dirty.stream().allMatch(page -> page.moment(isNew).summary == null)
                && !isClean(pages.previous(first))
                && !isClean(pages.next(last))) {
            return new Context(first, last, false, false);
        }
        List<RowPage> earlier = showing(first, pages::previous, isNew, needed);
        List<RowPage> later = showing(last, pages::next, isNew, needed);
        return new Context(
                earlier.getLast(),
                later.getLast(),
                earlier.size() > contextPages && !pages.isFirst(earlier.getLast()),
                later.size() > contextPages && !later.getLast().isLast());
    }

    private static boolean isClean(RowPage page) {
        return page != null && !page.isDirty();
    }

    /** A page, and then its context in one direction. */
    private List<RowPage> showing(
            RowPage from, UnaryOperator<RowPage> step, boolean isNew, Map<byte[], RowPage> needed) {
        var found = new ArrayList<>(List.of(from));
        for (RowPage page = from; found.size() <= contextPages && (page = step.apply(page)) != null; ) {
            if (page.moment(isNew).summary != null) {
                found.add(page);
                needed.put(page.start, page);
            }
        }
        return found;
    }

    private PartitionSlice read(Collection<RowPage> needed) {
        var ranges = new ArrayList<PositionRange>();
        for (RowPage page : needed) {
            boolean adjoins =
                    !ranges.isEmpty() && Arrays.equals(ranges.getLast().end(), page.start);
            ranges.add(adjoins ? ranges.removeLast().before(page.end) : pages.range(page, page));
        }
        var slices = new ArrayList<PartitionSlice>();
        long bytes = 0;
        for (PositionRange range : ranges) {
            Supplier<PartitionSlice> scan = pages.read(range);
            for (PartitionSlice slice = scan.get(); slice != null; slice = scan.get()) {
                slices.add(slice);
                bytes += 2 * slice.rows().heapBytes();
                memory.resize(bytes);
            }
        }
        return PartitionSlice.concatenate(pass.shape(), slices);
    }

    /** The other moment's context may reach further, with gaps. */
    private static long[] within(PartitionSlice slice, long[] weights, Context context) {
        var kept = new long[slice.size()];
        int from = slice.find(context.first.start);
        System.arraycopy(weights, from, kept, from, slice.findEnd(context.last.end) - from);
        return kept;
    }

    private Calculation.Surroundings around(Context context, boolean isNew) {
        Object[] suffix = context.last.moment(isNew).suffix.clone();
        Object[] ofAll = isNew ? newOfAll : oldOfAll;
        for (int call = 0; ofAll != null && call < ofAll.length; call++) {
            suffix[call] = ofAll[call] == null ? suffix[call] : ofAll[call];
        }
        return new Calculation.Surroundings(context.first.moment(isNew).prefix, suffix);
    }
}
