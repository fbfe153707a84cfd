package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One large partition of a stack, at one moment. It computes the rows of a few pages from those and some <em>context</em> on either side.
 * Each call is right for fewer rows than those that it reads: its frames must lie among them, and an unbounded one must start from the
 * edge of a page, which knows what lies beyond. If that leaves too few rows, the context is doubled.
 */
final class StackPartition {
    /** Consecutive pages and their rows. {@code starts} has the first row of each, and then the number of rows. */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    private record Window(List<RowPage> pages, int[] starts, WeightedBatch rows) {
        int pageOf(int row) {
            return Positions.first(0, starts.length, page -> starts[page] > row) - 1;
        }
    }

    private static final int MOST_PAGES_AT_FIRST = 2;

    /** A long stretch is computed in pieces of so many times their context. */
    private static final int ROWS_FOR_ONE_OF_CONTEXT = 3;

    final StackPages pages;
    private final StackedWindows stack;
    private final RankingPass pass;
    private final RowOrder order;
    private final WorkContext.Reservation memory;

    /** The last that was read. Most later ones lie within it. */
    private Window kept;

    /** How many times the least context has turned out to be needed. */
    private int contextFactor = 1;

    private int contextRows;

    /** It reads the columns that the pass does. */
    StackPartition(StackedWindows stack, RankingPass pass, StackPages pages) {
        this.stack = stack;
        this.pass = pass;
        this.pages = pages;
        order = pass.shape().order();
        memory = pass.work().newReservation(RankingPass.ONE_PARTITION);
    }

    void close() {
        memory.close();
    }

    /** Makes the pages, and the folds of these calls, if they are missing. That reads the whole partition, and so only the columns that it needs. */
    void complete(List<StackedCall> calls, byte[] anyPosition) {
        pages.cutIfUnpaged(anyPosition);
        List<StackedCall> lacking =
                calls.stream().filter(call -> pages.lack(call, anyPosition)).toList();
        if (!lacking.isEmpty()) {
            pages.holdAll();
            for (StackedCall call : lacking) {
                var own = new BitSet();
                own.set(call.column);
                var columns = new BitSet();
                stack.addColumns(order, own, columns);
                var narrow = new StackPartition(stack, pass.reading(columns), pages);
                narrow.refold(call);
                narrow.close();
            }
        }
    }

    /** Sums up the pages whose summary is unknown, and carries that outward. The calls that this one reads must be up to date. */
    void refold(StackedCall call) {
        int place = pages.placeOf(call);
        List<StackedCall> inputs = stack.behind(call.reads);
        for (RowPage first : pages.held()) {
            if (first.after.summary[place] == StackPages.UNKNOWN) {
                RowPage last = extend(first, next -> next.after.summary[place] == StackPages.UNKNOWN);
                Window window = compute(first, last, inputs);
                pass.work().evaluate(() -> {
                    StackedCall.Inputs over = call.over(order, window.rows, new int[] {0, window.rows.size()});
                    for (int page = window.pages.indexOf(first); page <= window.pages.indexOf(last); page++) {
                        window.pages.get(page).after.summary[place] = over.summarize(
                                        window.starts[page], window.starts[page + 1])
                                .encode();
                    }
                    return over;
                });
            }
        }
        var _ = pass.work().evaluate(() -> {
            pages.propagate(call);
            return pages;
        });
    }

    /** The last of the pages that follow one, and have about a batch of rows with it. */
    private RowPage extend(RowPage first, Predicate<RowPage> wanted) {
        RowPage last = first;
        for (long size = first.size;
                size < Math.max(pass.work().sizes().batchRows(), (long) ROWS_FOR_ONE_OF_CONTEXT * contextRows);
                size += last.size) {
            RowPage next = pages.next(last);
            if (next == null || !wanted.test(next)) {
                break;
            }
            last = next;
        }
        return last;
    }

    /** Where about a batch of rows ends, from a position on, but not after {@code until}. */
    byte[] endOfBatch(byte[] from, byte[] until) {
        RowPage first = pages.at(from);
        return first == null || !Stretches.isBefore(first.end, until) || first.isLast()
                ? Stretches.earlierEnd(first == null ? until : first.end, until)
                : Stretches.earlierEnd(extend(first, next -> Stretches.isBefore(next.start, until)).end, until);
    }

    /** The rows between two positions, with the results of some calls. Their weights mean nothing. */
    WeightedBatch rows(byte[] from, byte[] until, List<StackedCall> calls) {
        RowPage first = pages.at(from);
        if (first == null) {
            return WeightedBatch.EMPTY;
        }
        RowPage last = first;
        while (!last.isLast() && Stretches.isBefore(last.end, until)) {
            last = pages.next(last);
        }
        Window window = compute(first, last, calls);
        return window.rows.slice(
                rowAt(window, first, from),
                Arrays.equals(until, last.end)
                        ? window.starts[window.pages.indexOf(last) + 1]
                        : rowAt(window, last, until));
    }

    /** The first row from a position on, which lies in a page. */
    private int rowAt(Window window, RowPage page, byte[] position) {
        int start = window.starts[window.pages.indexOf(page)];

        if (Arrays.compareUnsigned(position, page.start) <= 0) {
            return start;
        }
        return pass.read().cardinality() >= pass.shape().width()
                ? PartitionSlice.find(order, window.rows, position)
                : start
                        + pages.scan(page.start, position, new BitSet()).toList().stream()
                                .mapToInt(WeightedBatch::size)
                                .sum();
    }

    /** A window whose results are right for these pages. */
    private Window compute(RowPage first, RowPage last, List<StackedCall> calls) {
        int back = leastContext(calls, StackedCall::looksBack);
        int ahead = leastContext(calls, StackedCall::looksAhead);
        while (true) {
            Window read = window(first, back * contextFactor, last, ahead * contextFactor);
            int size = read.rows.size();
            memory.resize(2 * kept.rows.heapBytes() + (long) size * calls.size() * StackedWindows.BYTES_PER_RESULT);
            pass.work().countSteps(size);
            pass.work().check();
            var window = new Window(
                    read.pages,
                    read.starts,
                    new WeightedBatch(Arrays.copyOf(read.rows.columns(), pass.width()), read.rows.weights(), size));
            var wanted = new Results.Span(
                    window.starts[window.pages.indexOf(first)], window.starts[window.pages.indexOf(last) + 1]);
            if (pass.work().evaluate(() -> tryCalls(window, calls, wanted))) {
                contextRows = size - (wanted.until() - wanted.from());
                return window;
            }
            contextFactor *= 2;
        }
    }

    /** A page for each call that looks that way, along the longest chain of calls that read each other. */
    private int leastContext(List<StackedCall> calls, Predicate<StackedCall> looks) {
        var depths = new int[pass.width()];
        int most = 0;
        for (StackedCall call : calls) {
            int depth = 0;
            for (int read = call.reads.nextSetBit(0); read >= 0; read = call.reads.nextSetBit(read + 1)) {
                depth = Math.max(depth, depths[read]);
            }
            depths[call.column] = depth + (looks.test(call) ? 1 : 0);
            most = Math.max(most, depths[call.column]);
        }
        return Math.min(most, MOST_PAGES_AT_FIRST);
    }

    /** False if the context is too small. */
    private boolean tryCalls(Window window, List<StackedCall> calls, Results.Span wanted) {
        int size = window.rows.size();
        var right = new Results.Span[pass.width()];
        for (StackedCall call : calls) {
            int from = 0;
            int until = size;
            for (int read = call.reads.nextSetBit(pass.resultColumn());
                    read >= 0;
                    read = call.reads.nextSetBit(read + 1)) {
                from = Math.max(from, right[read].from());
                until = Math.min(until, right[read].until());
            }
            right[call.column] = apply(window, call, from, until);
            if (right[call.column].from() > wanted.from() || right[call.column].until() < wanted.until()) {
                return false;
            }
        }
        return true;
    }

    /** Adds a call's column, given the rows for which all that it reads is right. It returns those for which its own is. */
    private Results.Span apply(Window window, StackedCall call, int rightFrom, int rightUntil) {
        int size = window.rows.size();
        int firstPage = rightFrom == 0 ? 0 : window.pageOf(rightFrom - 1) + 1;
        int lastPage = window.pageOf(rightUntil) - 1;
        int from = call.needsPrefix() ? window.starts[firstPage] : rightFrom;
        int until = call.needsSuffix() ? window.starts[lastPage + 1] : rightUntil;
        int place = call.isFolded() ? pages.placeOf(call) : -1;
        StackedCall.Inputs inputs = call.over(
                order,
                window.rows,
                IntStream.of(0, from, until, size).distinct().toArray());
        ShownRows.Frames frames = inputs.frames();
        window.rows.columns()[call.column] = inputs.results(
                frames,
                call.needsPrefix() ? Carry.decode(window.pages.get(firstPage).after.prefix[place]) : null,
                from,
                call.needsSuffix() ? Carry.decode(window.pages.get(lastPage).after.suffix[place]) : null,
                until);
        boolean isAtStart = from == 0 && pages.isFirst(window.pages.getFirst());
        boolean isAtEnd = until == size && window.pages.getLast().isLast();
        return new Results.Span(
                isAtStart ? from : Positions.first(from, until, row -> !call.isCutAtStart(frames, row, from)),
                isAtEnd ? until : Positions.first(from, until, row -> call.isCutAtEnd(frames, row, until)));
    }

    /** The start of the rows before a position whose frames have a bounded end beyond it. If there are none, that position. */
    byte[] firstReaching(StackedCall call, byte[] position) {
        RowPage page = call.looksAhead() ? pages.at(position) : null;
        if (page == null) {
            return position;
        }
        for (int context = 1; ; context *= 2) {
            Window window = covering(page, context, 1);
            int edge = rowAt(window, page, position);
            ShownRows.Frames frames = call.frames(order, window.rows, new int[] {0, window.rows.size()});
            int first = Positions.first(0, edge, row -> frames.furthest(row) > edge);
            if (first > 0 || pages.isFirst(window.pages.getFirst())) {
                return first == edge ? position : order.position(window.rows, first);
            }
        }
    }

    /** The same for the end of the rows from a position on whose frames have one before it. */
    byte[] endOfReaching(StackedCall call, byte[] position) {
        RowPage page = call.looksBack() && position.length > 0 ? pages.at(position) : null;
        if (page == null) {
            return position;
        }
        for (int context = 1; ; context *= 2) {
            Window window = covering(page, 1, context);
            int edge = rowAt(window, page, position);
            int size = window.rows.size();
            ShownRows.Frames frames = call.frames(order, window.rows, new int[] {0, size});
            int end = Positions.first(edge, size, row -> frames.nearest(row) >= edge);
            if (end < size) {
                return end == edge ? position : order.position(window.rows, end);
            }
            if (window.pages.getLast().isLast()) {
                return new byte[0];
            }
        }
    }

    /** A page, with at least so many more on either side. */
    private Window covering(RowPage page, int behind, int ahead) {
        List<RowPage> wanted = around(page, behind, page, ahead);
        return offsetOf(wanted) >= 0 && kept.rows.size() <= Vector.USUAL_ROWS
                ? kept
                : window(page, behind, page, ahead);
    }

    /** Where these pages lie among those that are kept, or -1. */
    private int offsetOf(List<RowPage> wanted) {
        int offset = kept == null ? -1 : kept.pages.indexOf(wanted.getFirst());
        return offset >= 0 && offset + wanted.size() <= kept.pages.size() ? offset : -1;
    }

    /** Some pages, and so many more on either side. */
    private List<RowPage> around(RowPage first, int behind, RowPage last, int ahead) {
        var all = new ArrayDeque<RowPage>(List.of(first));
        while (!all.getLast().equals(last)) {
            all.addLast(pages.next(all.getLast()));
        }
        for (int more = 0; more < behind && !pages.isFirst(all.getFirst()); more++) {
            all.addFirst(pages.previous(all.getFirst()));
        }
        for (int more = 0; more < ahead && !all.getLast().isLast(); more++) {
            all.addLast(pages.next(all.getLast()));
        }
        return List.copyOf(all);
    }

    private Window window(RowPage first, int behind, RowPage last, int ahead) {
        List<RowPage> wanted = around(first, behind, last, ahead);
        var starts = new int[wanted.size() + 1];
        for (int page = 0; page < wanted.size(); page++) {
            starts[page + 1] = Math.toIntExact(starts[page] + wanted.get(page).size);
        }
        int offset = offsetOf(wanted);
        if (offset < 0) {
            kept = new Window(wanted, starts, read(wanted, starts[wanted.size()]));
            return kept;
        }
        return new Window(wanted, starts, kept.rows.slice(kept.starts[offset], kept.starts[offset + wanted.size()]));
    }

    private WeightedBatch read(List<RowPage> wanted, int size) {
        var batches = new ArrayList<WeightedBatch>();
        long bytes = 0;
        BatchCursor all = pages.scan(wanted.getFirst().start, wanted.getLast().end, pass.read());
        for (WeightedBatch batch = SliceScan.nextRows(all); batch.size() > 0; batch = SliceScan.nextRows(all)) {
            batches.add(batch);
            bytes += 2 * batch.heapBytes();
            memory.resize(bytes);
            pass.work().countSteps(batch.size());
        }
        WeightedBatch rows =
                batches.isEmpty() ? WeightedBatch.EMPTY : pass.shape().concatenate(batches);
        if (rows.size() != size) {
            throw new IllegalStateException("Pages of %d rows have %d".formatted(size, rows.size()));
        }
        return rows;
    }
}
