package dev.shunt.planner.reuse;

import dev.shunt.expression.Expression;
import dev.shunt.planner.wiring.Wire;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;

/**
 * Some wires in other words: they give the rows of {@code main}, less those of {@code removed}, and those of {@code
 * added}. The last two are likely to be few. It holds once all fills have finished, which is all that a patch needs.
 */
record Restatement(List<Wire> main, List<Wire> removed, List<Wire> added) {
    /** Stands in {@code main} for a column that cannot be restated. In the others that column then means nothing. */
    static final Expression LOST = new Expression.Constant(null, Type.UNKNOWN);

    static Restatement of(List<Wire> wires) {
        return new Restatement(wires, List.of(), List.of());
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

    /** What must be added to {@code main} to give the wires. */
    List<Wire> corrections() {
        return Lists.concatenate(removed.stream().map(Wire::negated).toList(), added);
    }

    /** What must be added to the wires to give {@code main}. */
    List<Wire> reversal() {
        return new Restatement(main, /* removed= */ added, /* added= */ removed).corrections();
    }
}
