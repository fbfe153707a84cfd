package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link Source.LookedUp}. {@link LookupChanges} finds its changes, and {@link LookedUpRows} lists its rows. */
public final class LookupOperator implements SourceOperator {
    final LookupPlan plan;

    private final Source.LookedUp source;
    private final Map<StoreId, Store> stores;

    public LookupOperator(Source.LookedUp source, Function<StoreId, Store> stores) {
        this(source, shapesOf(source, stores), _ -> true);
    }

    private LookupOperator(Source.LookedUp source, Map<StoreId, Store> stores, IntPredicate wanted) {
        this.source = source;
        this.stores = stores;
        plan = new LookupPlan(source, stores::get, wanted);
    }

    /** Operators outlive the dataflow that they were compiled for, and must not keep all of it alive. */
    static Map<StoreId, Store> shapesOf(Source source, Function<StoreId, Store> stores) {
        return source.stores()
                .collect(Collectors.toMap(id -> id, id -> stores.apply(id).shapeFor(id)));
    }

    @Override
    public SourceOperator narrowedTo(BitSet columns) {
        return new LookupOperator(source, stores, columns::get);
    }

    @Override
    public BitSet columnsOf(StoreId store) {
        return JoinSide.columnsOf(
                store,
                Stream.concat(Stream.of(plan.facts), plan.lookups.stream().map(lookup -> lookup.side)));
    }

    @Override
    public StoreRows rows(Function<StoreId, StoreRows> all) {
        return new LookedUpRows(plan, all);
    }

    @Override
    public StoreRows rows(Function<StoreId, StoreRows> all, WorkContext shared) {
        var copies = new LoadedCopies(shared, all.apply(plan.facts.store).storedRows());
        return new LookedUpRows(plan, all, copies, new FactSearch(this, all, shared));
    }

    @Override
    public BatchCursor changes(Function<StoreId, Transition> all, WorkContext work) {
        return Derivation.orRescan(this, all, work, held -> new LookupChanges(this, all, held));
    }

    /** Whether a change leads to whole keys of the facts, and never to a prefix within which a range of them might end. */
    public boolean canCutChanges() {
        Store facts = stores.get(plan.facts.store);
        return facts.partitionWidth() == facts.keyColumns().size();
    }

    Store store(StoreId id) {
        return stores.get(id);
    }

    /** One that gives every fact, with only what the keys of these lookups are made from. */
    LookupPlan planForKeysOf(Set<LookupSide> lookups) {
        var columns = new BitSet();
        lookups.forEach(lookup -> lookup.source.key().forEach(part -> columns.or(Expressions.columns(part))));
        return new LookupPlan(
                new Source.LookedUp(source.rows(), source.lookups(), Expression.TRUE), stores::get, columns::get);
    }
}
