package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Computes a part anew, but into a fork of the one that it replaces, and retracts what that holds. New and old cancel
 * as the fork's backfill sorts them, so only the rows that differ are written, and the readers can be patched by just those.
 *
 * <p>Safety: the fork starts as the live part and follows its changes. One fill retracts all that it holds and
 * another gives all that the new edges do, so it ends as the sum of the new edges, whatever the two mean.
 *
 * <p>It costs a scan of the live part more than building does. So it is used only if another store can then be patched.
 */
final class Recomputation {
    private Recomputation() {}

    /** The edges that turn a fork of the accumulator into the sum of {@code after}. */
    static List<Edge> of(Store.Groups old, Accumulator accumulator, List<Edge> after, ReuseState reuse) {
        Edge fed =
                reuse.circuit().edgesInto(new Part(old.id(), accumulator.id())).getFirst();
        var columns = new ArrayList<>(leading(fed, old.keyWidth()));
        columns.add(new Port(Port.LEFT, old.keyWidth() + accumulator.id())
                .read(fed.columns().getLast().type()));
        Input input = accumulator.kind().keepsValues()
                ? new Input.FedValues(old.id(), accumulator.id())
                : new Input.Scan(old.id());
        return replacing(List.of(new Edge(input, Expression.TRUE, List.copyOf(columns), Expression.ONE)), after, reuse);
    }

    /** The same for an index or a ranking. A scan does not show the rows beyond a ranking's limit, so those come from its inputs. */
    static List<Edge> of(Store.Derived old, List<Edge> after, ReuseState reuse) {
        List<Edge> fed = reuse.circuit().edgesInto(Part.whole(old.id()));
        if (old instanceof Store.Ranking) {
            return replacing(fed, after, reuse);
        }
        List<Expression> columns =
                leading(fed.getFirst(), fed.getFirst().columns().size());
        return replacing(
                List.of(new Edge(new Input.Scan(old.id()), Expression.TRUE, columns, Expression.ONE)), after, reuse);
    }

    private static List<Expression> leading(Edge fed, int width) {
        return IntStream.range(0, width)
                .mapToObj(i -> new Port(Port.LEFT, i).read(fed.columns().get(i).type()))
                .toList();
    }

    private static List<Edge> replacing(List<Edge> held, List<Edge> after, ReuseState reuse) {
        var edges = new ArrayList<>(held);
        held.forEach(edge -> edges.add(reuse.filled(edge.negated())));
        after.forEach(edge -> edges.add(reuse.filled(edge)));
        return edges;
    }
}
