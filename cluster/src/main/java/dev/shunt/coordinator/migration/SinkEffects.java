package dev.shunt.coordinator.migration;

import dev.shunt.admin.SinkSpec;
import dev.shunt.change.Estimate;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.SinkFit;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Refusal;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a plan does to the sinks that are live. */
public record SinkEffects(Map<String, SinkSpec> sinks, GraphVersion live, Plan plan) {
    /** For a migration that has begun. Its plan knows nothing of the views that others have made live since. */
    public static SinkEffects of(RunningMigration running, Map<String, SinkSpec> sinks, GraphVersion live) {
        var reached = new TreeMap<>(sinks);
        reached.values()
                .removeIf(sink -> !running.migration().footprint().changed().contains(sink.view()));
        return new SinkEffects(reached, live, running.plan());
    }

    /**
     * @param after the sinks that there are to be after the swap
     * @throws SqlException if a new or changed one could not run then
     * @throws Refusal if the plan would stop one that stays
     */
    public void check(Map<String, SinkSpec> after) {
        var staying = new TreeMap<String, SinkSpec>();
        after.forEach((name, spec) -> {
            if (spec.equals(sinks.get(name))) {
                staying.put(name, spec);
                return;
            }
            SinkFit.misfit(spec, plan.next()).or(() -> sharedTopic(name, after)).ifPresent(why -> {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "sink %s: %s".formatted(name, why));
            });
        });
        new SinkEffects(staying, live, plan).obstacle().ifPresent(why -> {
            throw new Refusal("The " + why + ". Change or remove the sink in shunt.toml too.");
        });
    }

    /** Present if the plan takes away a sink's view, changelog or key. The words complete "the ...". */
    public Optional<String> obstacle() {
        return sinks.entrySet().stream()
                .filter(sink -> SinkFit.misfit(sink.getValue(), live).isEmpty())
                .flatMap(sink -> SinkFit.misfit(sink.getValue(), plan.next())
                        .map(why -> "sink %s writes %s, and after this change %s"
                                .formatted(sink.getKey(), sink.getValue().view(), why))
                        .stream())
                .findFirst();
    }

    /** A sentence for each sink that it reaches. */
    List<String> describe(Estimate estimate) {
        var sentences = new ArrayList<String>();
        sinks.forEach((name, sink) -> SinkFit.outputOf(sink, plan.next())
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

    private static Optional<String> sharedTopic(String name, Map<String, SinkSpec> all) {
        SinkSpec.Topic own = all.get(name).kafka();
        return all.entrySet().stream()
                .filter(other -> !other.getKey().equals(name)
                        && other.getValue().kafka().brokers().equals(own.brokers())
                        && other.getValue().kafka().topic().equals(own.topic()))
                .findFirst()
                .map(_ -> "another sink writes the topic " + own.topic());
    }
}
