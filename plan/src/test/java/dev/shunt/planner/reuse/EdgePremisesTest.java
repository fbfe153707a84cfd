package dev.shunt.planner.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.Widening;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lookup;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * Premises that SQL does not reach, or only by a long way round, on edges made by hand. Each test shows a rule apply,
 * and then decline when one thing is changed.
 */
class EdgePremisesTest {
    private static final Expression ID = new Port(Port.LEFT, 0).read(Type.BIGINT);
    private static final Expression VALUE = new Port(Port.LEFT, 1).read(Type.BIGINT);
    private static final Expression RIGHT_VALUE = Port.mirror(VALUE);
    private static final Expression NULL = new Expression.Constant(null, Type.BIGINT);
    private static final Expression TWO = new Expression.Constant(2L, Type.BIGINT);
    private static final Expression IS_MISSING = new Expression.Call(Function.IS_NULL, List.of(VALUE), Type.BOOLEAN);
    private static final Expression IS_HIGH = new Expression.Call(Function.LESS, List.of(TWO, VALUE), Type.BOOLEAN);

    private final Store.Table orders = table(1);
    private final Store.Table shops = table(2);
    private final Store.Table newTable = table(3);
    private final ReuseState reuse = new ReuseState(
            new LiveState(Catalog.EMPTY, new Dataflow(List.of(orders, shops)), List.of()),
            new Abstentions(Set.of(), Set.of(), Set.of(), Set.of()),
            Widening.FEATURE_LEVEL,
            new AtomicInteger(10)::incrementAndGet);

    @Test
    void aJoinIsNotTakenOutIfItsRightSideSaysHowOftenARowCounts() {
        Input.Join join = join(JoinKind.INNER, orders.id(), shops.id());

        assertThat(JoinLaws.withoutJoin(edge(join, ID, VALUE), join, reuse)).isPresent();
        assertThat(JoinLaws.withoutJoin(edge(join, ID, RIGHT_VALUE), join, reuse))
                .isEmpty();
    }

    @Test
    void norIsSuchALookup() {
        var tree = new LookupTree(orders.id());
        tree.add(new Lookup(shops.id(), List.of(VALUE)));

        assertThat(JoinLaws.withoutLookups(edge(tree.input(), ID, VALUE))).isPresent();
        assertThat(JoinLaws.withoutLookups(edge(tree.input(), ID, RIGHT_VALUE))).isEmpty();
    }

    @Test
    void anIndexIsNotExchangedForOneThatCountsItsRowsDifferently() {
        assertThat(meets(joinedTo(indexOfShops(VALUE, TWO), ID), joinedTo(indexOfShops(VALUE, TWO), ID)))
                .isTrue();
        assertThat(meets(joinedTo(indexOfShops(VALUE, TWO), ID), joinedTo(indexOfShops(VALUE, VALUE), ID)))
                .isFalse();
    }

    @Test
    void norForOneThatLacksAColumnOfAFormula() {
        Expression formula = call(Function.COALESCE, RIGHT_VALUE, ID);

        assertThat(meets(joinedTo(indexOfShops(VALUE), formula), joinedTo(indexOfShops(VALUE), formula)))
                .isTrue();
        assertThat(meets(joinedTo(indexOfShops(VALUE), formula), joinedTo(indexOfShops(TWO), formula)))
                .isFalse();
    }

    @Test
    void aFullJoinIsNotTakenOut() {
        Input.Join left = join(JoinKind.LEFT, orders.id(), shops.id());
        Input.Join full = join(JoinKind.FULL, orders.id(), shops.id());

        assertThat(JoinLaws.withoutJoin(edge(left, ID, Expression.ONE), left, reuse))
                .isPresent();
        assertThat(JoinLaws.withoutJoin(edge(full, ID, Expression.ONE), full, reuse))
                .isEmpty();
    }

    @Test
    void aScanIsNotMovedBeneathAnIndexIfItCountsRowsSeveralTimes() {
        var index = new Input.Scan(indexOfShops(VALUE));
        Edge model = edge(new Input.Scan(shops.id()), VALUE, Expression.ONE);

        assertThat(meets(edge(index, VALUE, Expression.ONE), model)).isTrue();
        assertThat(meets(edge(index, VALUE, TWO), model)).isFalse();
    }

    @Test
    void aLeftJoinedIndexIsNotExchangedIfRowsCountByAColumnThatWouldNotBeNullWithoutARow() {
        assertThat(isExchanged(VALUE, ID, RIGHT_VALUE)).isTrue();
        assertThat(isExchanged(TWO, ID, RIGHT_VALUE)).isFalse();
    }

    @Test
    void aLeftJoinedIndexIsNotExchangedIfAColumnWouldNotBeNullWithoutARow() {
        List<Expression> nullWithoutRow =
                List.of(VALUE, NULL, call(Function.ADD, VALUE, TWO), call(Function.CASE, IS_MISSING, NULL, VALUE));
        List<Expression> others = List.of(
                TWO,
                call(Function.COALESCE, VALUE, TWO),
                call(Function.ADD, call(Function.COALESCE, VALUE, TWO), TWO),
                call(Function.CASE, IS_MISSING, TWO, VALUE),
                call(Function.CASE, IS_HIGH, VALUE, TWO),
                call(Function.CASE, IS_HIGH, NULL, IS_HIGH, NULL, TWO));

        assertThat(nullWithoutRow).allMatch(stored -> isExchanged(stored, RIGHT_VALUE, Expression.ONE));
        assertThat(others).noneMatch(stored -> isExchanged(stored, RIGHT_VALUE, Expression.ONE));
    }

    @Test
    void aJoinIsNotFilledOnlyIfItCanHaveNoRowsYet() {
        reuse.circuit().put(newTable);

        assertThat(isFilled(JoinKind.INNER, orders, newTable)).isFalse();
        assertThat(isFilled(JoinKind.LEFT, newTable, orders)).isFalse();
        assertThat(isFilled(JoinKind.FULL, newTable, newTable)).isFalse();
        assertThat(isFilled(JoinKind.INNER, orders, shops)).isTrue();
        assertThat(isFilled(JoinKind.LEFT, orders, newTable)).isTrue();
        assertThat(isFilled(JoinKind.ANTI, orders, newTable)).isTrue();
        assertThat(isFilled(JoinKind.FULL, orders, newTable)).isTrue();
        assertThat(isFilled(JoinKind.FULL, newTable, orders)).isTrue();
    }

    private boolean isFilled(JoinKind kind, Store left, Store right) {
        return reuse.filled(edge(join(kind, left.id(), right.id()), ID, Expression.ONE))
                .fill();
    }

    /** Whether a left join to an index of shops, whose second column is {@code stored}, becomes one to the table. */
    private boolean isExchanged(Expression stored, Expression column, Expression copies) {
        return meets(
                edge(join(JoinKind.LEFT, orders.id(), indexOfShops(stored)), column, copies),
                edge(join(JoinKind.LEFT, orders.id(), shops.id()), column, copies));
    }

    /** Whether the edge is restated to read what the model does, which stays as it is. */
    private boolean meets(Edge edge, Edge model) {
        Alignment.Sides sides = Alignment.of(List.of(model), List.of(edge), reuse, "v");
        return sides.after().main().stream().allMatch(each -> Difference.readSameStores(model, each, reuse));
    }

    private Edge joinedTo(StoreId index, Expression column) {
        return edge(join(JoinKind.INNER, orders.id(), index), column, Expression.ONE);
    }

    private StoreId indexOfShops(Expression second) {
        return indexOfShops(second, Expression.ONE);
    }

    private StoreId indexOfShops(Expression second, Expression copies) {
        var id = new StoreId(reuse.nextNumber());
        var storeInput = new Edge(new Input.Scan(shops.id()), Expression.TRUE, List.of(ID, second), copies);
        reuse.circuit().put(new Store.Index(id, 1, 1, List.of(), Optional.empty()));
        reuse.circuit().connect(Part.whole(id), List.of(storeInput));
        return id;
    }

    private static Store.Table table(int number) {
        var missing = new Expression.Constant(null, Type.BIGINT);
        return new Store.Table(new StoreId(number), List.of(0), List.of(missing, missing));
    }

    private static Input.Join join(JoinKind kind, StoreId left, StoreId right) {
        return new Input.Join(kind, 1, left, right, Expression.TRUE);
    }

    private static Edge edge(Input input, Expression column, Expression copies) {
        return new Edge(input, Expression.TRUE, List.of(column), copies);
    }

    private static Expression call(Function function, Expression... arguments) {
        return new Expression.Call(function, List.of(arguments), Type.BIGINT);
    }
}
