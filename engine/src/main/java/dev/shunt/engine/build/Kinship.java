package dev.shunt.engine.build;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.Backfill;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Passes are <em>akin</em> if this is equal: they start from the same facts and test the same conditions, but may look up other things. One
 * scan with all their lookups then serves them for little more than the dearest takes alone. Conditions must agree, as a scan can spare
 * its lookups only for rows that all its readers drop.
 *
 * @param conditionsAcrossSides how many there are. Their columns are numbered differently in each source
 */
record Kinship(StoreId facts, boolean whole, Set<Condition> conditions, long conditionsAcrossSides) {
    private record Condition(StoreId store, Expression filter) {}

    static Optional<Kinship> of(Backfill.Pass pass) {
        if (!(pass.source() instanceof Source.LookedUp source)) {
            return Optional.empty();
        }
        return Optional.of(new Kinship(
                source.rows().store(),
                pass.whole(),
                source.sides().stream()
                        .filter(side -> !side.filter().equals(Expression.TRUE))
                        .map(side -> new Condition(side.store(), side.filter()))
                        .collect(Collectors.toSet()),
                // A bare column is an inner join's test that its lookup has found a row.
                Expressions.conjuncts(source.filter()).stream()
                        .filter(Expression.Call.class::isInstance)
                        .count()));
    }
}
