package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Part;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Builds an index, a ranking or a check from its inputs, and says whether it only stores known rows in another way. */
final class BuildRows implements ReuseRule<WantedRows> {
    @Override
    public Proof<Candidate> consider(WantedRows wanted) {
        return new Proof.Proven<>(() -> build(wanted));
    }

    private static PlacedStore build(WantedRows wanted) {
        Optional<List<RowDesign.Column>> missing = wanted.reuse().live().holdingRowsOf(wanted.design()).stream()
                .map(narrower -> wanted.columns().stream()
                        .filter(column -> narrower.find(column.id()).isEmpty())
                        .toList())
                .min(Comparator.comparingInt(List::size));
        if (missing.isPresent()) {
            return wanted.create(Method.WIDEN, missing.get().getFirst().view());
        }
        boolean overBuiltState = wanted.edges().stream()
                .flatMap(edge -> edge.input().stores().stream())
                .map(input -> wanted.reuse()
                        .steps()
                        .get(Part.first(wanted.reuse().circuit().store(input))))
                .anyMatch(step -> step != null && step.method() == Method.BUILD);
        return wanted.design().shape() instanceof Store.Index index
                        && index.order().isEmpty()
                        && !overBuiltState
                ? wanted.create(Method.INDEX, wanted.design().view())
                : wanted.build();
    }
}
