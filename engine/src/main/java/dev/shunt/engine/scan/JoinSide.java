package dev.shunt.engine.scan;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.operator.BatchFilter;
import dev.shunt.value.vector.Batch;
import java.util.BitSet;
import java.util.List;

/** One side of a join, compiled for batches. */
record JoinSide(StoreReader reader, List<Integer> keyColumns, BatchFilter filter, List<VectorEvaluator> columns) {
    static JoinSide of(Source.Side side, Store store, int keyWidth) {
        List<Integer> keyColumns = store.keyColumns().subList(0, keyWidth);
        var needed = new BitSet();
        needed.or(Expressions.columns(side.filter()));
        side.columns().forEach(column -> needed.or(Expressions.columns(column)));
        keyColumns.forEach(needed::set);
        var compiler = new VectorCompiler();
        return new JoinSide(
                StoreReader.of(store, needed),
                keyColumns,
                BatchFilter.of(side.filter(), compiler),
                side.columns().stream().map(compiler::compile).toList());
    }

    /** The scan's next batch, filtered, or null at the end. */
    KeyedBatch next(StoreScan scan) {
        Batch stored = scan.next();
        return stored == null
                ? null
                : new KeyedBatch(
                        this, filter.apply(stored), Keys.leading(scan.floor(), keyColumns.size()), scan.bytes());
    }
}
