package dev.shunt.coordinator.migration;

import dev.shunt.admin.SinkSpec;
import dev.shunt.change.Estimate;
import dev.shunt.dataflow.Store;
import dev.shunt.ledger.DeclaredSink;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** What a plan does to the sinks. */
record SinkEffects(Map<String, DeclaredSink> sinks, GraphVersion live, Plan plan) {
    /** @throws Refusal if it takes away a sink's view, changelog or key */
    Plan checked() {
        sinks.forEach((name, sink) -> {
            String view = sink.spec().view();
            Optional<String> misfit = misfit(sink.spec(), plan.next());
            if (misfit.isPresent() && misfit(sink.spec(), live).isEmpty()) {
                throw new Refusal(
                        "The sink %s writes %s, and after this change %s. Remove the sink from shunt.toml, and apply that first."
                                .formatted(name, view, misfit.get()));
            }
        });
        return plan;
    }

    /** A sentence for each sink that it reaches. */
    List<String> describe(Estimate estimate) {
        var sentences = new ArrayList<String>();
        sinks.forEach((name, sink) -> outputOf(sink.spec(), plan.next())
                .filter(output -> !live.dataflow().storesById().containsKey(output.id()))
                .ifPresent(output -> sentences.add(String.format(
                        Locale.ROOT,
                        output.predecessor().isPresent()
                                ? "Sink %s gets the rows of %s that differ, of about %,d."
                                : "Sink %s gets all rows of %s in their new form, about %,d.",
                        name,
                        output.view(),
                        estimate.tables().stream()
                                .filter(table -> table.name().equals(output.view()))
                                .mapToLong(Estimate.Table::changelogRows)
                                .sum()))));
        return sentences;
    }

    private static Optional<String> misfit(SinkSpec sink, GraphVersion version) {
        return outputOf(sink, version)
                .map(output -> sink.misfitWith(output.fields()))
                .orElse(Optional.of("there is no such view with a changelog"));
    }

    private static Optional<Store.Output> outputOf(SinkSpec sink, GraphVersion version) {
        return version.dataflow().outputs().stream()
                .filter(output -> output.view().equals(sink.view()))
                .findAny();
    }
}
