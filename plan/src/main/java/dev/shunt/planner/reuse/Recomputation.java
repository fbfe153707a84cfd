package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.layout.Cell;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Computes groups anew, but into a fork of those that they replace, and retracts what those hold. New and old cancel
 * as the fork's backfill sorts them, so only the groups that differ are written, and the readers can be patched by just those.
 *
 * <p>Safety: the fork starts as the live groups and follows their changes. One fill retracts all that they hold and
 * another gives all that the new edges do, so it ends as the sum of the new edges, whatever the two mean.
 *
 * <p>It costs a scan of the live groups more than building does. So it is used only if another store reads them, and not
 * for a single group, which is no cheaper to patch than to replace.
 */
record Recomputation(Store.Groups old, Predecessor predecessor) {
    static Optional<Recomputation> of(GroupDesign design, List<Predecessor> predecessors, LiveState live) {
        return predecessors.stream()
                .map(each -> new Recomputation((Store.Groups) each.store(), each))
                .filter(each -> each.old.keyWidth() > 0
                        && each.predecessor.holds(
                                each.old.accumulators().getFirst(),
                                design.columns().getFirst().cell())
                        && live.feedsAnother(each.old.id()))
                .findFirst();
    }

    /** The edges that turn a fork of the accumulator into the sum of {@code after}. */
    List<Edge> edges(Accumulator accumulator, Cell cell, List<Edge> after, ReuseState reuse) {
        var columns = new ArrayList<Expression>();
        for (int i = 0; i < old.keyWidth(); i++) {
            columns.add(new Port(Port.LEFT, i)
                    .read(after.getFirst().columns().get(i).type()));
        }
        columns.add(new Port(Port.LEFT, old.keyWidth() + accumulator.id()).read(GroupDesign.typeOf(cell)));
        Input input = cell.isTotal() ? new Input.Scan(old.id()) : new Input.FedValues(old.id(), accumulator.id());
        var held = new Edge(input, Expression.TRUE, List.copyOf(columns), Expression.ONE);
        var edges = new ArrayList<>(List.of(held, reuse.filled(held.negated())));
        after.forEach(edge -> edges.add(reuse.filled(edge)));
        return edges;
    }
}
