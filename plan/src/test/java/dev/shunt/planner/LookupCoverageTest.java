package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Home;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Each test plants one mistake that would only show as a missing match, or as a stale row. */
class LookupCoverageTest {
    private static final Expression ID = new Expression.Column(0, Type.BIGINT);
    private static final Expression SOME =
            new Expression.Call(Function.LESS, List.of(ID, Expression.ONE), Type.BOOLEAN);
    private static final Predicate<Store> DEMAND =
            store -> store instanceof Store.Groups groups && groups.keyWidth() == 2;
    private static final Predicate<Store> REFERRERS =
            store -> store instanceof Store.Index index && index.mostListed().isPresent();
    private static final Predicate<Store> COPY = REFERRERS.negate().and(Store.Index.class::isInstance);

    private final Plan plan = new Planner()
            .plan(
                    GraphVersion.EMPTY,
                    List.of(new SourceFile("graph.sql", """
            CREATE TABLE shops (id BIGINT PRIMARY KEY, town TEXT);
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop BIGINT);
            CREATE VIEW v AS SELECT town, max(sales.id) FROM sales LEFT JOIN shops ON shops.id = shop GROUP BY town;
            """)),
                    new PlanOptions(false, false, false, Optional.empty()),
                    1);

    @Test
    void noFilterMayKeepARowFromDemandCopyOrReferrers() {
        UnaryOperator<Flow> filtered = flow ->
                new Flow(flow.source(), Expressions.and(List.of(flow.filter(), SOME)), flow.columns(), flow.copies());

        assertRefused(DEMAND, filtered, "a copy that does not have all");
        assertRefused(COPY, filtered, "a copy that does not have all");
        assertRefused(REFERRERS, filtered, "referrers that do not list all");
    }

    @Test
    void allThreeMustHaveTheKeyThatIsLookedUp() {
        assertRefused(DEMAND, withColumn(0, ID), "a copy that does not have all");
        assertRefused(COPY, withColumn(1, Expression.ONE), "a copy that does not have all");
        assertRefused(REFERRERS, withColumn(1, ID), "referrers that do not list all");
    }

    @Test
    void theHomeAndThePrefixMustBeThoseOfTheRowThatLooksUp() {
        var shop = new Expression.Column(1, Type.BIGINT);

        assertRefused(DEMAND, withColumn(1, Home.of(List.of(shop))), "a copy that does not have all");
        assertRefused(REFERRERS, withColumn(0, Home.of(List.of(shop))), "referrers that do not list all");
        assertRefused(REFERRERS, withColumn(2, shop), "referrers that do not list all");
    }

    @Test
    void aTableThatLiesElsewhereCannotBeLookedUpWithoutACopy() {
        var source =
                (Source.LookedUp) Upkeep.inputsOf(plan.transition().stores().getLast())
                        .getFirst()
                        .flow()
                        .source();
        var shops = new Source.Side(
                plan.next().catalog().tables().get("shops").store().id(), Expression.TRUE, List.of());
        var direct = new Source.LookedUp(
                source.rows(),
                List.of(new Source.Lookup(shops, source.lookups().getFirst().key(), Optional.empty())),
                Expression.TRUE);

        assertRefused(
                COPY,
                flow -> new Flow(direct, flow.filter(), flow.columns(), flow.copies()),
                "need not be on its shard");
    }

    private static UnaryOperator<Flow> withColumn(int position, Expression value) {
        return flow -> {
            var columns = new ArrayList<>(flow.columns());
            columns.set(position, value);
            return new Flow(flow.source(), flow.filter(), columns, flow.copies());
        };
    }

    private void assertRefused(Predicate<Store> which, UnaryOperator<Flow> mistake, String fault) {
        List<Store> stores = plan.transition().stores().stream()
                .map(store -> which.test(store) && store instanceof Store.Derived derived
                        ? Stores.like(
                                derived,
                                store.id(),
                                derived.inputs().stream()
                                        .map(input -> new StoreInput(
                                                mistake.apply(input.flow()), input.accumulators(), input.fill()))
                                        .toList(),
                                Optional.empty())
                        : store)
                .toList();
        var wrong = new Plan(plan.tables(), new Dataflow(stores), plan.next(), plan.nextFreeNumber(), plan.work());

        assertThatThrownBy(() -> PlanValidator.validated(GraphVersion.EMPTY, wrong, 1))
                .hasMessageContaining(fault);
    }
}
