package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;

/**
 * A join's rows at one moment. Each batch of the <em>outer</em> side is held while its partners on the <em>inner</em> side pass by.
 * What an outer row gives depends on no other outer row, so a range of the join is a range of that side, and may end inside a hot key.
 * A full join then takes the right side's rows of the range as the outer ones, and gives those that have no match.
 */
final class JoinedRows implements StoreRows {
    private final JoinOperator join;
    private final JoinSide outerSide;
    private final JoinSide innerSide;
    private final StoreRows outer;
    private final StoreRows inner;

    JoinedRows(JoinOperator join, StoreRows left, StoreRows right) {
        this.join = join;
        // A key's inner rows are read again for each batch of its outer rows, so they should be the few.
        boolean exchanged = !join.showsAlone(join.left) && join.left.unique && !join.right.unique;
        outerSide = exchanged ? join.right : join.left;
        innerSide = exchanged ? join.left : join.right;
        outer = exchanged ? right : left;
        inner = exchanged ? left : right;
    }

    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        var passes = new Stages()
                .then(() -> new Scan(outerSide, innerSide, inner, join.givesPairs(), work).of(outer, ranges));
        return join.showsAlone(innerSide)
                ? passes.then(() -> new Scan(innerSide, outerSide, outer, false, work).of(inner, ranges))
                : passes;
    }

    /** The bounds of a full join's ranges are whole keys, as they must also cut the other side. */
    @Override
    public List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
        if (!join.showsAlone(innerSide)) {
            return outer.split(range, keyWidth, rows, work);
        }
        StoreRows larger = outer.storedRows() >= inner.storedRows() ? outer : inner;
        return larger.split(range, Math.min(keyWidth, outerSide.keyWidth), rows, work);
    }

    @Override
    public long storedRows() {
        return outer.storedRows() + inner.storedRows();
    }

    private final class Scan {
        private final JoinSide side;
        private final JoinSide partnerSide;
        private final StoreRows partners;
        private final boolean givesPairs;
        private final WorkContext work;
        private final MergedPartners merged;

        Scan(JoinSide side, JoinSide partnerSide, StoreRows partners, boolean givesPairs, WorkContext work) {
            this.side = side;
            this.partnerSide = partnerSide;
            this.partners = partners;
            this.givesPairs = givesPairs;
            this.work = work;
            merged = new MergedPartners(partnerSide, partners, work);
        }

        BatchCursor of(StoreRows rows, List<PositionRange> ranges) {

            SideCursor stored = SideCursor.of(side, rows, ranges, work);
            boolean needsPartner = !join.showsAlone(side) || join.showsMatched();
            PartnerCursor projected = () -> needsPartner && merged.isExhausted() ? null : stored.next();
            return projected.flatMap(batch -> joined(batch.rows()));
        }

        private BatchCursor joined(WeightedBatch rows) {
            Keys keys = side.keysOf(rows);
            var held = new HeldRows(join, side, rows, keys, work);
            BatchCursor meeting;
            if (MergedPartners.suits(keys, work)) {
                meeting = merged.of(keys).flatMap(givesPairs ? held::pairWith : held::matchWith);
            } else {
                var few = new UntouchedRows(partnerSide, partners, keys, work);
                meeting = givesPairs
                        ? held.partnersIn(few, _ -> true, UntouchedRows.NO_LIMIT)
                                .flatMap(held::pairWith)
                        : held.search(few);
            }
            return join.showsAlone(side) ? new Stages().then(() -> meeting).then(held::alone) : meeting;
        }
    }
}
