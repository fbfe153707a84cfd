package dev.shunt.planner;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.PlanOptions;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.clock.ClockedGraph;
import dev.shunt.planner.normalize.GraphNormalizer;
import dev.shunt.planner.reuse.LiveState;
import dev.shunt.value.Type;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Plans edits of a version that nobody has made, only so that the code for it gets compiled. They must not be carried out. */
public final class MadeUpEdits {
    private final GraphVersion live;
    private final int firstFreeNumber;
    private final Graph graph;
    private final GraphNormalizer normalizer;

    public MadeUpEdits(Planner planner, GraphVersion live, int firstFreeNumber) {
        this.live = live.withoutOutputs();
        this.firstFreeNumber = firstFreeNumber;
        normalizer = new GraphNormalizer(planner::featureLevel);
        graph = new ClockedGraph(planner.read(live.sources()), live.sources(), live.catalog(), Instant.now()).graph();
    }

    /** The plan for giving a view a filter, which reaches all below it. */
    public Plan filtering(String view) {
        List<ViewDefinition> views = graph.views().stream()
                .map(each -> each.name().equals(view) ? filtered(each) : each)
                .toList();
        return new Planning(
                        live,
                        live.sources(),
                        new Graph(graph.tables(), views, graph.renamings(), graph.grants()),
                        normalizer,
                        _ -> List.of(),
                        new PlanOptions(false, false, false, Optional.empty()),
                        Precautions.NONE,
                        Set.of(),
                        Optional.empty(),
                        firstFreeNumber)
                .plan(live.sources(), new LiveState(live.catalog(), live.dataflow(), live.labels()).prepared());
    }

    private static ViewDefinition filtered(ViewDefinition view) {
        List<Type> types = view.query().types();
        Expression text = Calls.cast(new Expression.Column(types.size() - 1, types.getLast()), Type.TEXT);
        Expression condition = Calls.of(Function.NOT_EQUAL, text, new Expression.Constant("", Type.TEXT));
        return new ViewDefinition(
                view.name(), view.fields(), new Relation.Filter(view.query(), condition), "", view.index());
    }
}
