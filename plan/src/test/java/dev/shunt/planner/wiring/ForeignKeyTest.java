package dev.shunt.planner.wiring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForeignKeyTest {
    /** A formula over the side of an outer join is guarded so. A scan has no such column, and the plan was refused as invalid. */
    @Test
    void demandAndReferrersDoNotAskWhetherTheirHostHasARow() {
        var none = new Expression.Constant(null, Type.BIGINT);
        var host = new Store.Table(new StoreId(1), List.of(0), List.of(none, none));
        var circuit = new Circuit();
        circuit.put(host);
        var guarded = new Expression.Call(
                Function.CASE,
                List.of(Port.presence(Port.LEFT), new Port(Port.LEFT, 1).read(Type.BIGINT), none),
                Type.BIGINT);

        var key = new ForeignKey(host.id(), List.of(guarded));

        assertThat(List.of(key.intoDemand(circuit), key.intoReferrers(circuit)))
                .flatMap(Edge::reads)
                .map(read -> Port.at(read.index()).column())
                .containsOnly(0, 1);
    }
}
