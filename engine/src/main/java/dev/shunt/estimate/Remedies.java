package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.change.Units;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds what would get a refused change admitted within its limits, by estimating and judging it again. */
public final class Remedies {
    private final CostModel model;
    private final SourceFillCost fills;
    private final Budget budget;

    private Remedies(CostModel model, SourceFillCost fills, Budget budget) {
        this.fills = fills;
        this.model = model;
        this.budget = budget;
    }

    /** Each completes "it would be admitted with". */
    public static List<String> of(CostModel model, SourceFillCost fills, Budget budget) {
        var remedies = new Remedies(model, fills, budget);
        return Stream.of(budget.cpuShare().flatMap(remedies::largerShare), remedies.moreNodes(), remedies.noRetention())
                .flatMap(Optional::stream)
                .toList();
    }

    /** A change that cannot keep up in its share is told of a larger one by that objection. */
    private Optional<String> largerShare(double present) {
        if (present <= model.forecast().upkeepShare()) {
            return Optional.empty();
        }
        return DoubleStream.iterate(present, share -> share < 1, share -> 2 * share)
                .map(share -> Math.min(1, 2 * share))
                .filter(share -> admits(model.withShare(share), budget.withShare(share)))
                .mapToObj(share -> "--cpu-share " + Units.percent(Math.min(1, Judge.MARGIN_OF_REMEDY * share)))
                .findFirst();
    }

    /** Nodes beyond one for each shard would lead none. */
    private Optional<String> moreNodes() {
        var shape = model.observed().shape();
        return IntStream.rangeClosed(shape.staying().size() + 1, shape.shardCount())
                .filter(nodes -> admits(model.withNodes(nodes), budget))
                .mapToObj(nodes -> nodes + " nodes")
                .findFirst();
    }

    private Optional<String> noRetention() {
        return Optional.of("--retain 0").filter(_ -> admits(model.retainingNothing(), budget));
    }

    private boolean admits(CostModel model, Budget budget) {
        return Judge.objections(
                        fills.addedTo(model.forecast(), budget),
                        budget,
                        model.observed().freeDiskBytes())
                .isEmpty();
    }
}
