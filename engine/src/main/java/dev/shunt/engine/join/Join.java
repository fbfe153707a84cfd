package dev.shunt.engine.join;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.storage.StateReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A compiled join, which all shards share. */
public final class Join implements StoreReader {
    final int keyWidth;
    final Side left;
    final Side right;

    /** Together the passes give the join's rows. Only a full join has two. */
    final List<Pass> passes = new ArrayList<>();

    public Join(Source.Joined joined, Function<StoreId, Store> stores) {
        this.keyWidth = joined.keyWidth();
        this.left = new Side(joined.left(), stores.apply(joined.left().store()), keyWidth);
        this.right = new Side(joined.right(), stores.apply(joined.right().store()), keyWidth);
        Evaluator condition = joined.condition().equals(Expression.TRUE) ? null : Evaluator.lenient(joined.condition());
        JoinKind kind = joined.kind();
        int width = left.width() + (kind.keepsRightColumns() ? right.width() : 0);
        // The side that can have many rows for a key is the better outer side, as that is gone through only once.
        boolean exchanged = kind == JoinKind.INNER && left.unique && !right.unique;
        passes.add(new Pass(kind == JoinKind.FULL ? JoinKind.LEFT : kind, exchanged, left, right, condition, width));
        if (kind == JoinKind.FULL) {
            passes.add(new Pass(JoinKind.ANTI, true, left, right, condition, width));
        }
    }

    /** Whether a change of this side can give rows that depend on whether its key has others. */
    boolean searches(Side side) {
        for (Pass pass : passes) {
            if (pass.kind() != JoinKind.INNER && side == (pass.exchanged() ? left : right)) {
                return true;
            }
        }
        return false;
    }

    /** The columns of the left store that the join reads. */
    public BitSet leftInputs() {
        return left.inputs();
    }

    public BitSet rightInputs() {
        return right.inputs();
    }

    @Override
    public RowScan scan(StateReader state, RowScan.Range range) {
        return new JoinScan(this, state, range);
    }

    /** Finds the join's changes from its stores' changes, which the state must already hold. */
    public void derive(
            StateReader state, List<Change> leftChanges, List<Change> rightChanges, Consumer<Change> output) {
        new JoinDelta(this, state, output, Math.max(leftChanges.size(), rightChanges.size()))
                .run(leftChanges, rightChanges);
    }
}
