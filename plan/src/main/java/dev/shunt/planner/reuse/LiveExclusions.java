package dev.shunt.planner.reuse;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Exclusions;
import dev.shunt.planner.wiring.ForeignKey;
import dev.shunt.planner.wiring.RemoteConditions;
import dev.shunt.planner.wiring.StoredCopies;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The live exclusions, for telling which columns an edge can do without.
 *
 * @param toLive gives the live key that one stands for
 */
record LiveExclusions(StoredCopies live, UnaryOperator<ForeignKey> toLive) implements RemoteConditions.Provider {
    @Override
    public List<Exclusions.Condition> conditionsOf(ForeignKey key) {
        return live.exclusionsOf(toLive.apply(key)).stream()
                .filter(_ -> !live.referrersOf(toLive.apply(key)).isEmpty())
                .map(each -> each.condition().of(key))
                .toList();
    }

    @Override
    public Optional<StoreId> exclusions(Exclusions.Condition condition) {
        return live.exclusionsOf(toLive.apply(condition.foreignKey())).stream()
                .filter(each -> each.condition().of(condition.foreignKey()).equals(condition))
                .map(Exclusions::id)
                .findFirst();
    }

    @Override
    public StoreId referrers(ForeignKey key) {
        return live.referrersOf(toLive.apply(key)).getFirst().id();
    }
}
