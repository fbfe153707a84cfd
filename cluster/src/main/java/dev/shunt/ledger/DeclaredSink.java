package dev.shunt.ledger;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.SinkSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A sink in the ledger. How far it has come is kept by the broker, in the transactions that write its records.
 *
 * @param resetAtMillis when a person last had it start again, or 0
 */
public record DeclaredSink(SinkSpec spec, long resetAtMillis) {
    /** It passes over the edits of sources. A sink that is only renamed keeps its reset, by which it knows its topic's note. */
    public static Map<String, DeclaredSink> edited(Map<String, DeclaredSink> sinks, List<DeclarationEdit> edits) {
        var after = new TreeMap<>(sinks);
        edits.stream()
                .filter(edit -> edit.kind() == DeclarationEdit.Kind.SINK)
                .forEach(edit -> after.compute(
                        edit.name(),
                        (_, _) -> edit.sink()
                                .map(spec -> sinks.values().stream()
                                        .filter(old -> old.spec.equals(spec))
                                        .findFirst()
                                        .orElse(new DeclaredSink(spec, 0)))
                                .orElse(null)));
        return after;
    }
}
