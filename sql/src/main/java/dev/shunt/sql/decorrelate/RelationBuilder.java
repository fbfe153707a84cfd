package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A relation being built. Columns are only ever added at its end, so expressions over it stay valid as it grows. */
public final class RelationBuilder {
    private final boolean guardsSubqueries;
    private final boolean keepsWitnesses;
    private final Carrying carrying;
    private final Optional<StandIns> standIns;
    private Relation current;

    /** The same rows as {@link #current}, before the latest columns were added. */
    private Relation narrow;

    private final List<Relation> earlier = new ArrayList<>();
    private boolean awaitsJoins;

    /**
     * @param guardsSubqueries whether subqueries are kept from the rows that nothing uses, which takes more state in a view
     * @param keepsWitnesses whether they use {@link FailureWitnesses} instead
     */
    public RelationBuilder(
            Relation start,
            boolean guardsSubqueries,
            boolean keepsWitnesses,
            Carrying carrying,
            Optional<StandIns> standIns) {
        this.keepsWitnesses = keepsWitnesses;
        this.carrying = carrying;
        this.guardsSubqueries = guardsSubqueries;
        this.standIns = standIns;
        replace(start);
    }

    public boolean guardsSubqueries() {
        return guardsSubqueries;
    }

    boolean keepsWitnesses() {
        return keepsWitnesses;
    }

    public Carrying carrying() {
        return carrying;
    }

    Optional<StandIns> standIns() {
        return standIns;
    }

    public Relation relation() {
        return current;
    }

    public int width() {
        return Relations.width(current);
    }

    public void keep(List<Expression> conditions) {
        replace(Relations.filter(current, conditions));
    }

    /** As {@link #keep}, and the LATERAL subqueries and joins so far are computed only for rows that pass. */
    public void keepEarly(List<Expression> conditions) {
        Relation narrowed = guardsSubqueries
                ? TimeGuards.addedTo(LateralInputs.narrowed(current, conditions), conditions)
                : current;
        replace(Relations.filter(narrowed, conditions));
        if (carrying.hasFailingLateral() && LateralInputs.isIn(current) && hasUntiedTables()) {
            carrying.want(Carrying.Kind.LATERALS);
        }
    }

    boolean hasUntiedTables() {
        return new TiedTables(current).parts() > 1;
    }

    public Expression addRank(RankKind kind, List<Expression> partition, List<SortKey> order) {
        current = new Relation.Rank(current, kind, partition, order);
        return Relations.columns(current).getLast();
    }

    /** Gives a column for each call. */
    public List<Expression> addWindow(List<Expression> partition, List<SortKey> order, List<WindowCall> calls) {
        int before = width();
        current = new Relation.Window(current, partition, order, calls);
        return Relations.columns(current).subList(before, width());
    }

    /** Repeats each row, and gives the column that numbers its copies. */
    public Expression expand(Expression count) {
        replace(new Relation.Expand(current, count));
        return Relations.columns(current).getLast();
    }

    /** Adds an aggregate over all the rows of each row's partition. */
    public Expression addTotal(AggregateCall call, List<Expression> partition) {
        List<Expression> used =
                Lists.concatenate(partition, Relations.operands(call).toList());
        var totals = new Relation.Aggregate(enoughFor(used), partition, List.of(call));
        List<Expression> added = Relations.shift(Relations.columns(totals), width());
        List<Expression> samePartition = IntStream.range(0, partition.size())
                .mapToObj(index -> TypedCalls.test(Function.NOT_DISTINCT, partition.get(index), added.get(index)))
                .toList();
        // Every row finds its partition. As a left join it is known to drop none, so readers that ignore it lose it.
        addColumns(partition.isEmpty() ? JoinKind.INNER : JoinKind.LEFT, totals, Expressions.and(samePartition));
        return added.getLast();
    }

    /** The join must give exactly one row for each row here. */
    void addColumns(JoinKind kind, Relation right, Expression condition) {
        current = new Relation.Join(kind, current, right, condition);
    }

    public void replace(Relation relation) {
        current = relation;
        narrow = relation;
        earlier.add(relation);
    }

    /** For the same rows in a form that fails for fewer. A guard that read an earlier form would have all its failures. */
    public void startOver(Relation relation) {
        earlier.clear();
        replace(relation);
    }

    /** What the rows have been, the latest first. Each has at least the rows there are now, and their first columns. */
    List<Relation> earlier() {
        return earlier.reversed();
    }

    /** Runs the binding of conditions that may be all that joins some of the tables. */
    public void whileJoining(Runnable binding) {
        awaitsJoins = true;
        binding.run();
        awaitsJoins = false;
    }

    boolean awaitsJoins() {
        return awaitsJoins;
    }

    /** These rows for a second reader. Leaving out the added columns keeps the plan from doubling with each one. */
    Relation enoughFor(List<Expression> expressions) {
        return expressions.stream().anyMatch(this::readsAddedColumn) ? current : narrow;
    }

    public boolean readsAddedColumn(Expression expression) {
        return Expressions.columns(expression).length() > Relations.width(narrow);
    }
}
