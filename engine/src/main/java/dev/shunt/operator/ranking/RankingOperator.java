package dev.shunt.operator.ranking;

import dev.shunt.algebra.SortKey;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.RowInput;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Keeps a {@link Store.Ranking}. Its one part has the rows as they were fed, and then any values that order them and are stored apart. Ties are ordered by the
 * rows' bytes. The pages of large partitions are a second trace, which only saves work: any partition may be without them.
 */
public final class RankingOperator implements StoreOperator {

    private final Store.Ranking store;
    private final PartitionFunction calculation;
    private final Trace noPages;

    public RankingOperator(Store.Ranking store) {
        this.store = store;
        calculation = store.stack().isPresent()
                ? new StackedWindows(store)
                : store.window().isPresent() ? new WindowFunctions(store) : new RankFunction(store);
        noPages = PageIndex.empty(store.keyWidth());
    }

    Store.Ranking store() {
        return store;
    }

    PartitionFunction calculation() {
        return calculation;
    }

    boolean keepsPages() {
        return store.limit().isEmpty();
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        int fedWidth = input.flow().columns().size();
        List<Expression> appended = store.appendedSortValues();
        RowOrder order = RowOrder.byKey(store.keyWidth());
        for (int index = 0; index < store.order().size(); index++) {
            SortKey key = store.order().get(index);
            int column = appended.isEmpty() ? ((Expression.Column) key.value()).index() : fedWidth + index;
            order = order.then(new RowOrder.Key(column, key.descending(), key.nullsFirst()));
        }
        var shape = new BatchShape(
                order.thenByRow(store.firstWidth(fedWidth), fedWidth),
                fedWidth + appended.size(),
                store.keyWidth(),
                new Combine.AddWeights());
        return List.of(new RowInput(input, new PartShape(shape, List.of()), appended));
    }

    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        return update(RankingPass.Goal.CHANGES, before, rowsOf(additions), columns, work);
    }

    @Override
    public Update attach(Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        return update(RankingPass.Goal.ATTACH, before, rowsOf(additions), new BitSet(), work);
    }

    @Override
    public BatchCursor changes(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        return update(RankingPass.Goal.DIFFERENCE, before, rowsOf(additions), columns, work);
    }

    private Update update(
            RankingPass.Goal goal, Map<String, Trace> before, Trace added, BitSet columns, WorkContext work) {
        if (added == null) {
            return Update.of(before, BatchCursor.NONE);
        }
        Trace stored = Objects.requireNonNullElse(rowsOf(before), Trace.empty(added.shape()));
        return goal == RankingPass.Goal.ATTACH && !keepsPages()
                ? Update.of(state(stored.plus(added, work), pagesOf(Map.of())), BatchCursor.NONE)
                : new RankingUpdate(
                        this, pass(goal, stored, added, columns, work), new PageIndex(pagesOf(before), work));
    }

    RankingPass pass(RankingPass.Goal goal, Trace stored, Trace added, BitSet columns, WorkContext work) {
        int width = added.shape().width();
        int fedWidth = width - store.appendedSortValues().size();
        BitSet given = columns.get(0, store.width(fedWidth));
        given.set(0, store.keyWidth());
        BitSet read = given.get(0, fedWidth);
        switch (goal) {
            case CHANGES, DIFFERENCE -> read.set(0, width);
            case READ -> calculation.addColumns(added.shape().order(), given, read);
            case ATTACH -> {}
        }
        return new RankingPass(goal, stored, added, null, read, given, fedWidth, store.width(fedWidth), work);
    }

    /** Pages are not kept up under a limit. */
    @Override
    public Map<String, Trace> adopt(Map<String, Trace> state) {
        Trace rows = rowsOf(state);
        return rows == null ? Map.of() : state(rows, pagesOf(state));
    }

    @Override
    public Optional<Map<String, Trace>> multisets(Map<String, Trace> state) {
        Trace rows = rowsOf(state);
        return Optional.of(rows == null ? Map.of() : state(rows, pagesOf(Map.of())));
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        Trace rows = rowsOf(state);
        return rows == null ? StoreRows.NONE : new RankedRows(this, rows, pagesOf(state));
    }

    Map<String, Trace> state(Trace rows, StoredPages pages) {
        String name = new PartShape(rows.shape(), List.of()).name();
        return pages.trace().runs().isEmpty() ? Map.of(name, rows) : Map.of(name, rows, pages.name(), pages.trace());
    }

    private StoredPages pagesOf(Map<String, Trace> state) {
        StoredPages found = StoredPages.in(keepsPages() ? state : Map.of(), noPages);
        return calculation instanceof StackedWindows stack
                ? new StoredPages(found.trace(), stack.folds(found.folds()))
                : found;
    }

    /** The one part, whose name depends on a width that only the store's inputs tell. Null if nothing has been added to it. */
    public static Trace rowsOf(Map<String, Trace> state) {
        for (Map.Entry<String, Trace> part : state.entrySet()) {
            if (!StoredPages.isName(part.getKey())) {
                return part.getValue();
            }
        }
        return null;
    }
}
