package dev.shunt.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncodedFlowTest {
    private final EncodedFlow.FlowDecoder decoder = new EncodedFlow.FlowDecoder(512 << 10);

    @Test
    void readsThatDifferInTheirFiltersShareTheRest() {
        assertThat(sent("a", Expression.TRUE).columns())
                .isSameAs(sent("a", Expression.FALSE).columns());
    }

    @Test
    void onlyRecentFlowsAreRemembered() {
        Flow first = sent("a", Expression.TRUE);
        for (int other = 0; other < 100; other++) {
            sent("b".repeat(10_000 + other), Expression.TRUE);
        }

        assertThat(sent("a", Expression.TRUE).columns()).isNotSameAs(first.columns());
    }

    private Flow sent(String column, Expression filter) {
        var flow = new Flow(
                new Source.Unit(), filter, List.of(new Expression.Constant(column, Type.TEXT)), Expression.ONE);
        Flow received = decoder.decode(EncodedFlow.of(flow, Dataflow.EMPTY)).flow();
        assertThat(received).isEqualTo(flow);
        return received;
    }
}
