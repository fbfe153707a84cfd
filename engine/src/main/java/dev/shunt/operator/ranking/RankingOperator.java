package dev.shunt.operator.ranking;

import dev.shunt.algebra.SortKey;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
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
 * Keeps a {@link Store.Ranking}. Its one part has the rows as they were fed, and then the values that order them. Ties are ordered by the
 * rows' bytes. The pages of large partitions are a second trace, which only saves work: any partition may be without them.
 */
public final class RankingOperator implements StoreOperator {
    private static final String PAGES = "pages";

    private final Store.Ranking store;
    private final Calculation calculation;
    private final Trace noPages;

    public RankingOperator(Store.Ranking store) {
        this.store = store;
        calculation = store.window().isPresent() ? new WindowFunctions(store) : new RankFunction(store);
        noPages = PageIndex.empty(store.keyWidth());
    }

    Store.Ranking store() {
        return store;
    }

    Calculation calculation() {
        return calculation;
    }

    boolean keepsPages() {
        return store.limit().isEmpty();
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        int fedWidth = input.flow().columns().size();
        RowOrder order = RowOrder.byKey(store.keyWidth());
        for (int index = 0; index < store.order().size(); index++) {
            SortKey key = store.order().get(index);
            order = order.then(new RowOrder.Key(fedWidth + index, key.descending(), key.nullsFirst()));
        }
        var shape = new BatchShape(
                order.thenByRow(fedWidth), fedWidth + store.order().size(), store.keyWidth(), new Combine.AddWeights());
        return List.of(new RowInput(input, new PartShape(shape, List.of()), SortKey.values(store.order())));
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
                ? Update.of(state(stored.plus(added, work), noPages), BatchCursor.NONE)
                : new RankingUpdate(
                        this, pass(goal, stored, added, columns, work), new PageIndex(pagesOf(before), work));
    }

    RankingPass pass(RankingPass.Goal goal, Trace stored, Trace added, BitSet columns, WorkContext work) {
        int width = added.shape().width();
        int fedWidth = width - store.order().size();
        BitSet given = columns.get(0, fedWidth + 1);
        given.set(0, store.keyWidth());
        BitSet read = given.get(0, fedWidth);
        switch (goal) {
            case CHANGES, DIFFERENCE -> read.set(0, width);
            case READ -> calculation.addColumns(width, read);
            case ATTACH -> {}
        }
        return new RankingPass(goal, stored, added, null, read, given, fedWidth, work);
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
        return Optional.of(rows == null ? Map.of() : state(rows, noPages));
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        Trace rows = rowsOf(state);
        return rows == null ? StoreRows.NONE : new RankedRows(this, rows, pagesOf(state));
    }

    Map<String, Trace> state(Trace rows, Trace pages) {
        String name = new PartShape(rows.shape(), List.of()).name();
        return pages.runs().isEmpty() ? Map.of(name, rows) : Map.of(name, rows, PAGES, pages);
    }

    private Trace pagesOf(Map<String, Trace> state) {
        return keepsPages() ? state.getOrDefault(PAGES, noPages) : noPages;
    }

    /** The one part, whose name depends on a width that only the store's inputs tell. Null if nothing has been added to it. */
    public static Trace rowsOf(Map<String, Trace> state) {
        for (Map.Entry<String, Trace> part : state.entrySet()) {
            if (!part.getKey().equals(PAGES)) {
                return part.getValue();
            }
        }
        return null;
    }
}
