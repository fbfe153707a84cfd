package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Trace;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The changes of one large partition of a stack. One call after another, it finds the stretches in which results may differ: those where
 * what the call reads does, those whose frames reach into these, and the pages whose carries change. Then it computes these stretches
 * before and after. A call that nothing reads is followed only as far as the pages need it.
 */
final class StackUpdate extends StagedCursor {
    private static final int FEW_PAGES = 2;

    private final StackedWindows stack;
    private final RankingPass pass;
    private final PageIndex index;
    private final byte[] partition;
    private final boolean givesChanges;
    private final List<StackedCall> given;
    private final Stretches dirty = new Stretches();
    private StackPartition old;
    private StackPartition now;

    StackUpdate(StackedWindows stack, RankingPass pass, PageIndex index, byte[] partition) {
        this.stack = stack;
        this.pass = pass.readingAllColumns();
        this.index = index;
        this.partition = partition;
        givesChanges = pass.goal() != RankingPass.Goal.ATTACH;
        given = stack.behind(pass.given());
    }

    @Override
    BatchCursor nextStage() {
        if (now == null) {
            revisePages();
        }
        Map.Entry<byte[], byte[]> stretch = givesChanges ? dirty.poll() : null;
        if (stretch == null) {
            if (pass.goal() != RankingPass.Goal.DIFFERENCE) {
                now.pages.saveTo(index);
            }
            old.close();
            now.close();
            return null;
        }
        byte[] from = stretch.getKey();
        byte[] until = now.endOfBatch(from, old.endOfBatch(from, stretch.getValue()));
        if (!Arrays.equals(until, stretch.getValue())) {
            dirty.add(until, stretch.getValue());
        }
        return StackResults.between(pass, old.rows(from, until, given), now.rows(from, until, given));
    }

    private void revisePages() {
        byte[] firstAdded = firstAdded(partition);
        var rows = new RecentRows(pass, partition);
        old = new StackPartition(
                stack, pass, new StackPages(rowsOf(pass.stored(), rows::before), pass, index, partition));
        boolean startsOver = !givesChanges && touchesMostPages(firstAdded);
        if (givesChanges || (!startsOver && old.pages.at(firstAdded) != null)) {
            old.complete(stack.calls, firstAdded);
        }
        StackPages.Rows after = rowsOf(pass.stored().plus(pass.added(), pass.work()), rows::after);
        now = new StackPartition(stack, pass, startsOver ? old.pages.replacement(after) : old.pages.successor(after));
        if (now.pages.at(firstAdded) == null) {
            now.complete(stack.calls, firstAdded);
            dirty.add(partition, new byte[0]);
            return;
        }
        var touched = new Stretches();
        for (byte[] position = firstAdded; position != null; ) {
            RowPage page = now.pages.at(position);
            byte[] end = page == null ? new byte[0] : page.end;
            touched.add(position, givesChanges ? afterLastAdded(position, end) : end);
            if (page != null) {
                now.pages.revise(
                        page, !givesChanges && page.size >= pass.work().sizes().blockRows());
            }
            position = end.length == 0 ? null : firstAdded(end);
        }
        follow(touched);
    }

    /**
     * As a patch of scattered rows does. Following each call through those pages reads whole rows many times, where making all anew reads a few
     * columns. Ordinary writes touch too few for the question to be worth asking.
     */
    private boolean touchesMostPages(byte[] firstAdded) {
        long touched = 0;
        int pages = 0;
        for (byte[] position = firstAdded; position != null; pages++) {
            RowPage page = old.pages.at(position);
            if (page == null) {
                return false;
            }
            touched += page.size;
            position = page.isLast() ? null : firstAdded(page.end);
        }
        return (pages > FEW_PAGES || touched >= pass.work().sizes().blockRows())
                && 2 * touched > pass.stored().storedRowsIn(PositionRange.within(partition), pass.work());
    }

    /** Whole rows are wanted around the changes, again and again. A few columns are wanted of all rows, once. */
    private StackPages.Rows rowsOf(Trace all, Function<PositionRange, BatchCursor> recent) {
        return (range, columns) ->
                columns.equals(pass.read()) ? recent.apply(range) : all.scan(range, columns, pass.work());
    }

    /** Null if there is none from there on. */
    private byte[] firstAdded(byte[] from) {
        WeightedBatch added =
                SliceScan.nextRows(pass.addedIn(PositionRange.within(partition).from(from)));
        return added.size() == 0 ? null : pass.shape().order().position(added, 0);
    }

    /** There is one in the range. */
    private byte[] afterLastAdded(byte[] from, byte[] until) {
        BatchCursor added = pass.addedIn(new PositionRange(partition, from, until));
        WeightedBatch last = WeightedBatch.EMPTY;
        for (WeightedBatch rows = SliceScan.nextRows(added); rows.size() > 0; rows = SliceScan.nextRows(added)) {
            last = rows;
        }
        byte[] position = pass.shape().order().position(last, last.size() - 1);
        return Stretches.earlierEnd(PositionRange.ALL.after(position).start(), until);
    }

    private void follow(Stretches touched) {
        var read = (BitSet) pass.given().clone();
        stack.calls.stream().filter(StackedCall::isFolded).forEach(call -> read.or(call.reads));
        List<StackedCall> followed = stack.behind(read);
        var byColumn = new Stretches[pass.width()];
        dirty.addAll(touched);
        for (StackedCall call : stack.calls) {
            var inputs = new Stretches();
            inputs.addAll(touched);
            if (call.isFolded() || followed.contains(call)) {
                call.reads.stream()
                        .filter(column -> column >= pass.resultColumn())
                        .forEach(column -> inputs.addAll(byColumn[column]));
            }
            Stretches sources = call.isFolded() ? refold(call, inputs) : inputs;
            if (followed.contains(call)) {
                byColumn[call.column] = reached(call, sources);
            }
            if (pass.given().get(call.column)) {
                dirty.addAll(byColumn[call.column]);
            }
        }
    }

    /** Brings a call's folds up to date, given where its inputs differ. It returns where those or what a row gets from afar do. */
    private Stretches refold(StackedCall call, Stretches inputs) {
        var differing = new Stretches();
        int place = now.pages.placeOf(call);
        inputs.forEach((from, until) -> {
            RowPage first = now.pages.at(from);
            RowPage last = first;
            for (RowPage page = first; page != null; ) {
                page.after.summary[place] = StackPages.UNKNOWN;
                last = page;
                page = page.isLast() || !Stretches.isBefore(page.end, until) ? null : now.pages.next(page);
            }
            differing.add(
                    first != null && call.needsSuffix() ? first.start : from,
                    last != null && call.needsPrefix() ? last.end : until);
        });
        now.refold(call);
        for (RowPage page : now.pages.held()) {
            if (now.pages.carriesDiffer(page, call)) {
                differing.add(page.start, page.end);
            }
        }
        return differing;
    }

    private Stretches reached(StackedCall call, Stretches sources) {
        var reached = new Stretches();
        sources.forEach((from, until) -> {
            for (StackPartition moment : List.of(old, now)) {
                reached.add(moment.firstReaching(call, from), moment.endOfReaching(call, until));
            }
        });
        return reached;
    }
}
