package dev.shunt.coordinator.command;

import dev.shunt.admin.SinkSpec;
import dev.shunt.admin.SourceApi;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.Store;
import dev.shunt.ledger.DeclaredSink;
import dev.shunt.ledger.Step;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Changes which sinks there are. Every method blocks. */
record SinkDeclarations(LeaderTerm term) {
    /** Throws if a sink would not fit the graph, once the request's definitions are live. */
    void check(SourceApi.CheckSources request) {
        request.sinks().filter(all -> !all.isEmpty()).ifPresent(wanted -> {
            List<ViewDefinition> views;
            try {
                List<DefinitionEdit> edits = new GraphText(List.of()).editsTo(new GraphText(request.definitions()));
                views = new GraphReader()
                        .read(new GraphText(term.state().journal().live().sources()).with(edits))
                        .views();
            } catch (SqlException _) {
                // The plan will say what is wrong, and the declaration checks again.
                return;
            }
            requireFit(
                    wanted,
                    views.stream()
                            .filter(view -> view.changelogMillis() > 0)
                            .collect(Collectors.toMap(ViewDefinition::name, ViewDefinition::fields)));
        });
    }

    /** Gives a sentence for each change. */
    List<String> declare(Map<String, SinkSpec> wanted, boolean dryRun) {
        Map<String, DeclaredSink> before = term.ledger().sinks();
        var after = new TreeMap<String, DeclaredSink>();
        var changes = new ArrayList<String>();
        new TreeMap<>(wanted).forEach((name, spec) -> {
            boolean stays = before.containsKey(name) && before.get(name).spec().equals(spec);
            after.put(name, stays ? before.get(name) : new DeclaredSink(spec, 0));
            if (!stays) {
                changes.add("%s sink %s.".formatted(before.containsKey(name) ? "Change" : "Add", name));
            }
        });
        before.keySet().stream()
                .filter(name -> !wanted.containsKey(name))
                .forEach(name -> changes.add("Remove sink %s.".formatted(name)));
        if (!dryRun && !changes.isEmpty()) {
            requireFit(
                    wanted,
                    term.state().journal().live().dataflow().outputs().stream()
                            .collect(Collectors.toMap(Store.Output::view, Store.Output::fields)));
            record(before, after);
        }
        return changes;
    }

    SourceApi.SourceChanges reset(String name) {
        Map<String, DeclaredSink> before = term.ledger().sinks();
        if (!before.containsKey(name)) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "there is no sink " + name);
        }
        var after = new TreeMap<>(before);
        after.put(name, new DeclaredSink(before.get(name).spec(), term.loop().wallMillis()));
        record(before, after);
        return new SourceApi.SourceChanges(
                List.of("Sink %s compares its topic with its view, and sends what differs.".formatted(name)));
    }

    /** {@code logged} has the columns of each view with a changelog. */
    private static void requireFit(Map<String, SinkSpec> sinks, Map<String, List<Field>> logged) {
        var topics = new HashSet<List<String>>();
        sinks.forEach((name, spec) -> {
            Optional<String> misfit = logged.containsKey(spec.view())
                    ? spec.misfitWith(logged.get(spec.view()))
                    : Optional.of("there is no view %s that is declared WITH (changelog = ...)".formatted(spec.view()));
            if (!topics.add(List.of(spec.kafka().brokers(), spec.kafka().topic()))) {
                misfit = Optional.of(
                        "another sink writes the topic " + spec.kafka().topic());
            }
            if (misfit.isPresent()) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "sink %s: %s".formatted(name, misfit.get()));
            }
        });
    }

    private void record(Map<String, DeclaredSink> before, Map<String, DeclaredSink> after) {
        if (!term.loop()
                .submit(() -> term.append(new Step.ChangeSinks(before, after)))
                .join()
                .applied()) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the sinks or the coordinator have just changed");
        }
    }
}
