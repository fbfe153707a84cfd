package dev.shunt.planner.layout;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.Provenance.Origin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Follows terms up to the tables. It finds for a term what {@code ColumnTracer} does for the column that stores it. */
final class TermTracer {
    private final Map<Identity, Provenance> known = new HashMap<>();
    private final Map<Identity, Set<StoreId>> tables = new HashMap<>();

    Set<StoreId> tablesBeneath(Atom atom) {
        Set<StoreId> found = tables.get(atom.id());
        if (found == null) {
            found = atom instanceof Atom.Table table
                    ? Set.of(table.store())
                    : JoinOrder.inputsOf(atom).stream()
                            .flatMap(input -> input.instances().stream())
                            .flatMap(instance -> tablesBeneath(instance.atom()).stream())
                            .collect(Collectors.toSet());
            tables.put(atom.id(), found);
        }
        return found;
    }

    Provenance of(Term term) {
        Provenance found = known.get(term.id());
        if (found == null) {
            found = switch (term) {
                case Term.Literal literal ->
                    Provenance.ofConstant(literal.constant().value());
                case Term.Call call -> of(Provenance.valuesAmong(call.function(), call.arguments()));
                case Term.Leaf leaf -> of(leaf.instance().atom(), leaf.attribute());
            };
            known.put(term.id(), found);
        }
        return found;
    }

    private Provenance of(List<Term> terms) {
        return Provenance.union(terms.stream().map(this::of).toList());
    }

    private Provenance of(Atom atom, Attribute attribute) {
        return switch (attribute) {
            case Attribute.Slot slot -> Provenance.of(new Origin.Column(((Atom.Table) atom).store(), slot.number()));
            case Attribute.Passed passed -> of(passed.term());
            case Attribute.Choice choice -> of(choice.terms());
            case Attribute.Rank _ -> Provenance.of(new Origin.Computed(((Atom.Ranked) atom).kind()));
            case Attribute.WindowResult result -> {
                Atom.Ranked.Call call =
                        ((Atom.Ranked) atom).window().orElseThrow().calls().get(result.position());
                yield of(call.argument()).and(new Origin.Computed(call.shape().kind()));
            }
            case Attribute.Measure measure ->
                of(measure.argument())
                        .and(new Origin.Computed(
                                switch (measure.kind()) {
                                    case MIN -> Accumulator.Kind.MINIMUM;
                                    case PERCENTILE -> Accumulator.Kind.PERCENTILE;
                                    case MAX -> Accumulator.Kind.MAXIMUM;
                                    case COUNT, SUM, TOTAL -> Accumulator.Kind.BIGINT_TOTAL;
                                }));
        };
    }
}
