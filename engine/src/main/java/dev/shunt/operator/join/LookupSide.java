package dev.shunt.operator.join;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A compiled {@link Source.Lookup}. The key of a copy's side starts with the home, which the lookup's own key leaves out. */
final class LookupSide implements LookupPlan.Stage {
    final JoinSide side;
    final Source.Lookup source;

    /** Its place among the source's lookups, and that of the first one that asks for the same keys. */
    final int number;

    final int firstWithSameKey;

    /** Where its columns start among the source's. */
    final int offset;

    /** So many leading values of the key equal those of the fact's own key, unless one is NULL. It is 0 for a copy. */
    final int sharedWidth;

    private final List<VectorEvaluator> key;
    private final Store store;

    /** For each of its columns that is a constant, and so is not among those of the {@link #side}. */
    private final VectorEvaluator[] constants;

    LookupSide(Source.LookedUp whole, int number, int offset, BitSet wanted, Function<StoreId, Store> stores) {
        this.number = number;
        this.offset = offset;
        source = whole.lookups().get(number);
        store = stores.apply(source.side().store());
        var compiler = new VectorCompiler();
        var varying = (BitSet) wanted.clone();
        constants = new VectorEvaluator[source.side().columns().size()];
        wanted.stream()
                .filter(column -> source.side().columns().get(column) instanceof Expression.Constant)
                .forEach(column -> {
                    constants[column] = compiler.compile(source.side().columns().get(column));
                    varying.clear(column);
                });
        side = new JoinSide(source.side(), store, store.keyColumns().size(), varying);
        key = source.key().stream().map(compiler::compile).toList();
        firstWithSameKey = IntStream.rangeClosed(0, number)
                .filter(other -> whole.lookups().get(other).key().equals(source.key())
                        && whole.lookups().get(other).referrers().isPresent() == isCopy())
                .findFirst()
                .orElseThrow();
        List<Integer> factKey = stores.apply(whole.rows().store()).keyColumns();
        int shared = store.partitionWidth();
        while (shared < Math.min(factKey.size(), key.size())
                && source.key().get(shared) instanceof Expression.Column own
                && own.index() < whole.rows().columns().size()
                && whole.rows().columns().get(own.index()) instanceof Expression.Column stored
                && stored.index() == factKey.get(shared)) {
            shared++;
        }
        sharedWidth = isCopy() ? 0 : shared;
    }

    /** The same rows, with none of their own columns. */
    JoinSide keysOnly() {
        return new JoinSide(source.side(), store, side.keyWidth, new BitSet());
    }

    boolean isCopy() {
        return source.referrers().isPresent();
    }

    /** Whether facts that are in the order of their store ask for keys in the order of this one. */
    boolean isInStep() {
        return sharedWidth == side.keyWidth;
    }

    /** One of the source's columns, for the facts that have found these rows. */
    Vector column(int column, FoundRows found, Batch facts) {
        VectorEvaluator constant = constants[column - offset];
        return constant == null
                ? found.column(side.keyWidth + column - offset, facts.size())
                : found.whereFound(constant.evaluate(facts), facts.size());
    }

    /** Whether one of the source's columns is TRUE just where it finds a row. */
    boolean tellsOfARow(int column) {
        return source.side().columns().get(column - offset).equals(Expression.TRUE);
    }

    Vector[] keyOf(Batch rows) {
        var values = new Vector[key.size()];
        for (int part = 0; part < values.length; part++) {
            values[part] = key.get(part).evaluate(rows);
        }
        return values;
    }
}
