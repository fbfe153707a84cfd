package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.rewrite.BindParameters;
import dev.shunt.algebra.rewrite.BreakTies;
import dev.shunt.algebra.rewrite.PruneColumns;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.database.Snapshot;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.spill.Spill;
import dev.shunt.query.spill.SpillSpace;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;

/** Runs queries. Safe from any thread. */
public final class QueryRunner {

    /** A row with its share of a hash table, times the operators of a few large queries. */
    private static final int ALLOWANCE_PER_HELD_ROW = 400 * 16;

    private final MemoryAllowance memory;
    private final Optional<Spill> spill;

    public QueryRunner() {
        this(MemoryAllowance.OF_PROCESS);
    }

    public QueryRunner(MemoryAllowance memory) {
        this(memory, Optional.empty());
    }

    public QueryRunner(MemoryAllowance memory, Optional<Spill> spill) {
        this.memory = memory;
        this.spill = spill;
    }

    /** For queries over whole tables, which may take long. It gives up the shortcuts of a join with few rows on its left. */
    public static QueryRunner spillingTo(SpillSpace space) {
        int heldRows = Math.toIntExact(MemoryAllowance.OF_PROCESS.limitBytes() / ALLOWANCE_PER_HELD_ROW);
        return new QueryRunner(MemoryAllowance.OF_PROCESS, Optional.of(new Spill(space, heldRows)));
    }

    /**
     * Starts a query; rows are computed as they are pulled. Interrupting the thread that pulls cancels it. The caller
     * closes the cursor, also after an error, and then the snapshot.
     */
    public RowCursor run(Relation query, List<Object> parameters, Snapshot snapshot) {
        return OperatorBuilder.build(rewritten(query, parameters), indexesIn(snapshot), memory, spill);
    }

    /** The same for a statement that may be run again. */
    public RowCursor run(Relation query, List<Object> parameters, Snapshot snapshot, KeptPlan kept) {
        return kept.run(query, parameters, snapshot, memory).orElseGet(() -> run(query, parameters, snapshot));
    }

    /** How {@link #run} would go about it, as lines for people. */
    public List<String> explain(Relation query, List<Object> parameters, Snapshot snapshot) {
        return Explainer.explain(rewritten(query, parameters), indexesIn(snapshot));
    }

    /** Queries over whole tables check what is stored, so they must read all that they name, and nothing else. */
    private IndexChoice indexesIn(Snapshot snapshot) {
        return new IndexChoice(snapshot, spill.isEmpty());
    }

    static Relation rewritten(Relation query, List<Object> parameters) {
        Relation repeatable = BreakTies.apply(BindParameters.apply(query, parameters));
        return PruneColumns.apply(withSortColumns(PushDownFilters.apply(repeatable)));
    }

    /** Computes the keys of a sort with a LIMIT beneath it, where an index on such an expression can give them. */
    private static Relation withSortColumns(Relation query) {
        Relation relation = query.with(
                query.inputs().stream().map(QueryRunner::withSortColumns).toList(), same -> same);
        if (!(relation instanceof Relation.Sort sort)
                || sort.limit().isEmpty()
                || SortKey.values(sort.order()).stream().noneMatch(Expression.Call.class::isInstance)) {
            return relation;
        }
        List<Expression> own = Expressions.identity(sort.types());
        List<Expression> columns = Lists.concatenate(own, SortKey.values(sort.order()));
        List<SortKey> order =
                SortKey.rewrite(sort.order(), key -> new Expression.Column(columns.indexOf(key), key.type()));
        return new Relation.Project(
                new Relation.Sort(new Relation.Project(sort.input(), columns), order, sort.offset(), sort.limit()),
                own);
    }
}
