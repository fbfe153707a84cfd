package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;

/** The changes of one large partition. First its pages are brought up to date, and then the rows of the dirty ones are computed. */
final class PagedPartition extends StagedCursor {
    private final Calculation calculation;
    private final RankingPass pass;
    private final PositionRange range;
    private final byte[] partition;
    private final PageCache pages;

    /** From where on there may be added rows whose pages have not been revised, or null. */
    private byte[] unrevised;

    private boolean isRevisedToTheEnd;
    private boolean computed;

    /** @param range its prefix is the partition. Only a read may want less than all of that */
    PagedPartition(Calculation calculation, RankingPass pass, PageIndex index, PositionRange range) {
        this.calculation = calculation;
        this.pass = pass;
        this.range = range;
        partition = range.prefix();
        pages = new PageCache(calculation, pass.readingAllColumns(), index, partition);
        unrevised = pass.goal() == RankingPass.Goal.READ && pages.first().stored != null ? null : partition;
    }

    @Override
    BatchCursor nextStage() {
        if (unrevised != null) {
            RowPage page = isRevisedToTheEnd ? null : firstWithAddedRows();
            if (page != null) {
                unrevised = page.end;
                isRevisedToTheEnd = page.isLast();
                return pages.revise(page);
            }
            unrevised = null;
            var _ = pass.work().evaluate(pages::propagate);
        }
        if (!computed && pass.goal() != RankingPass.Goal.ATTACH) {
            computed = true;
            return new DirtyPages(calculation, pass, pages, range);
        }
        if (pass.goal() == RankingPass.Goal.CHANGES || pass.goal() == RankingPass.Goal.ATTACH) {
            pages.save();
        }
        return null;
    }

    private RowPage firstWithAddedRows() {
        PositionRange rest = PositionRange.within(partition).from(unrevised);
        WeightedBatch added = SliceScan.nextRows(pass.readingAllColumns().addedIn(rest));
        return added.size() == 0 ? null : pages.at(pass.shape().order().position(added, 0));
    }
}
