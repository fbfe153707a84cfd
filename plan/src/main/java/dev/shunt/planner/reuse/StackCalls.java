package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the store that a design became the design's window calls. Those that it has stay, and the others are added in free columns.
 *
 * <p>Safety: a call's results follow from the store's rows whenever they are read, so a new call owes nothing, and changes no other.
 */
final class StackCalls {
    private StackCalls() {}

    static PlacedStore addTo(PlacedStore placed, RowDesign design, Circuit circuit) {
        if (design.calls().isEmpty()) {
            return placed;
        }
        var store = (Store.Ranking) circuit.store(placed.store());
        int fedWidth =
                circuit.edgesInto(Part.whole(store.id())).getFirst().columns().size();
        WindowStack stack = store.stack().orElseThrow();
        var columns = new ArrayList<Integer>();
        var growing = new PlacedStore(store.id(), placed.columns(), columns);
        for (WindowStack.Call designed : design.calls()) {
            WindowStack.Call call = designed.rewrite(expression -> Expressions.remap(
                    expression, index -> growing.column(Port.at(index).column())));
            stack = stack.find(call).isPresent() ? stack : stack.with(call, fedWidth);
            columns.add(stack.find(call).orElseThrow().column());
        }
        circuit.put(store.withStack(stack));
        return new PlacedStore(store.id(), placed.columns(), List.copyOf(columns));
    }
}
