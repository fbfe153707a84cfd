package dev.shunt.planner.reuse;

import dev.shunt.expression.Expression;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;

/**
 * Some edges in other words: they give the rows of {@code main}, less those of {@code removed}, and those of {@code
 * added}. The last two are likely to be few. It holds once all fills have finished, which is all that a patch needs.
 */
record Restatement(List<Edge> main, List<Edge> removed, List<Edge> added) {
    /** Stands in {@code main} for a column that cannot be restated. In the others that column then means nothing. */
    static final Expression LOST = new Expression.Constant(null, Type.UNKNOWN);

    static Restatement of(List<Edge> edges) {
        return new Restatement(edges, List.of(), List.of());
    }

    /** With other words for all of {@code main}. */
    Restatement then(Restatement further) {
        return new Restatement(
                further.main, Lists.concatenate(removed, further.removed), Lists.concatenate(added, further.added));
    }

    static Restatement sum(List<Restatement> parts) {
        return new Restatement(
                parts.stream().flatMap(part -> part.main.stream()).toList(),
                parts.stream().flatMap(part -> part.removed.stream()).toList(),
                parts.stream().flatMap(part -> part.added.stream()).toList());
    }

    /** What must be added to {@code main} to give the edges. */
    List<Edge> corrections() {
        return Lists.concatenate(removed.stream().map(Edge::negated).toList(), added);
    }

    /** What must be added to the edges to give {@code main}. */
    List<Edge> reversal() {
        return new Restatement(main, /* removed= */ added, /* added= */ removed).corrections();
    }
}
