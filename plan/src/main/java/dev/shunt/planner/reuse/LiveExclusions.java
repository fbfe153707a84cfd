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
 * @param toLive gives the origin of a fork
 */
record LiveExclusions(StoredCopies live, UnaryOperator<StoreId> toLive) implements RemoteConditions.Provider {
    @Override
    public List<Exclusions.Condition> conditionsOf(ForeignKey key) {
        return live.exclusionsOf(inLive(key)).stream()
                .filter(_ -> !live.referrersOf(inLive(key)).isEmpty())
                .map(each -> each.condition().of(key.host()))
                .toList();
    }

    @Override
    public Optional<StoreId> exclusions(Exclusions.Condition condition) {
        return live.exclusionsOf(inLive(condition.foreignKey())).stream()
                .filter(each ->
                        each.condition().of(condition.foreignKey().host()).equals(condition))
                .map(Exclusions::id)
                .findFirst();
    }

    @Override
    public StoreId referrers(ForeignKey key) {
        return live.referrersOf(inLive(key)).getFirst().id();
    }

    private ForeignKey inLive(ForeignKey key) {
        return key.of(toLive.apply(key.host()));
    }
}
