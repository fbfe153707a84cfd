package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import java.util.List;

/** Reads a range within one large partition of a stack. */
final class StackScan extends StagedCursor {
    private final RankingPass pass;
    private final List<StackedCall> calls;
    private final StackPartition partition;
    private final byte[] end;

    /** Null once all has been given. */
    private byte[] next;

    StackScan(StackedWindows stack, RankingPass pass, PageIndex index, PositionRange range) {
        this.pass = pass;
        calls = stack.behind(pass.given());
        next = range.start();
        end = range.end();
        var pages = stored(index, range);
        boolean isComplete = pages.at(next) != null && calls.stream().noneMatch(call -> pages.lack(call, next));
        partition = new StackPartition(
                stack,
                pass,
                isComplete
                        ? pages
                        : stored(
                                index.completed(range.prefix(), calls, made -> complete(stack, index, range, made)),
                                range));
    }

    private StackPages stored(PageIndex index, PositionRange range) {
        return new StackPages(
                (part, columns) -> pass.added().scan(part, columns, pass.work()), pass, index, range.prefix());
    }

    private void complete(StackedWindows stack, PageIndex index, PositionRange range, PageIndex made) {
        var whole = new StackPartition(stack, pass, stored(index, range));
        whole.complete(calls, range.prefix());
        whole.pages.held().forEach(page -> page.stored = null);
        whole.pages.saveTo(made);
        whole.close();
    }

    @Override
    BatchCursor nextStage() {
        if (next == null || !Stretches.isBefore(next, end)) {
            partition.close();
            return null;
        }
        byte[] until = partition.endOfBatch(next, end);
        WeightedBatch rows = partition.rows(next, until, calls);
        next = until.length == 0 ? null : until;
        return StackResults.between(pass, WeightedBatch.EMPTY, rows);
    }
}
