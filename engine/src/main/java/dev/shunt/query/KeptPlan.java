package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps a prepared statement's plan from its second run on, for as long as all that the plan rests on stays the same. For one thread. */
public final class KeptPlan {
    private Relation query;
    private Catalog catalog;
    /** The one table or view that the query reads. Empty if no plan of it can be kept. */
    private Optional<String> name = Optional.empty();
    /** Those that could be read when it was planned. Null until then. */
    private List<String> indexes;

    private Optional<GenericPlan> plan = Optional.empty();

    /** Empty if the query must be planned for this run. */
    @SuppressWarnings("ReferenceEquality")
    Optional<RowCursor> run(Relation asked, List<Object> parameters, Snapshot snapshot, MemoryAllowance memory) {
        if (asked != query || snapshot.catalog() != catalog) {
            query = asked;
            catalog = snapshot.catalog();
            name = soleNameIn(asked).filter(catalog.relations()::containsKey);
            indexes = null;
            plan = Optional.empty();
            return Optional.empty();
        }
        if (name.isEmpty()
                || !ShardRead.isAsListed(name.get(), snapshot)
                || parameters.stream().anyMatch(Objects::isNull)) {
            return Optional.empty();
        }
        List<String> readable = snapshot.indexesOf(name.get());
        if (!readable.equals(indexes)) {
            plan = Stream.concat(name.stream(), readable.stream()).anyMatch(this::needsOwnPlans)
                    ? Optional.empty()
                    : GenericPlan.of(query, parameters, snapshot, memory);
            indexes = readable;
        }
        return plan.flatMap(kept -> kept.run(parameters, snapshot, memory));
    }

    /** The time is written into the flows, and the values decide whether a partial index has the rows. */
    private boolean needsOwnPlans(String relation) {
        Catalog.Readable readable = catalog.relations().get(relation);
        return readable.readsClock()
                || readable.index()
                        .filter(index -> !index.predicate().equals(Expression.TRUE))
                        .isPresent();
    }

    private static Optional<String> soleNameIn(Relation relation) {
        if (relation instanceof Relation.Scan scan) {
            return Optional.of(scan.name());
        }
        return relation.inputs().size() == 1 ? soleNameIn(relation.inputs().getFirst()) : Optional.empty();
    }
}
