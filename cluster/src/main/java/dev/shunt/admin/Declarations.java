package dev.shunt.admin;

import dev.shunt.admin.DeclarationEdit.Kind;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The sources and sinks of a cluster, or of a {@code shunt.toml}, by name. */
@Since(5)
public record Declarations(Map<String, SourceSpec> sources, Map<String, SinkSpec> sinks) {
    public static final Declarations NONE = new Declarations(Map.of(), Map.of());

    /** By {@link DeclarationEdit#label}. */
    public Map<String, String> fingerprints() {
        var all = new TreeMap<String, String>();
        sources.forEach((name, spec) -> all.put(Kind.SOURCE.label(name), fingerprintOf(spec)));
        sinks.forEach((name, spec) -> all.put(Kind.SINK.label(name), fingerprintOf(spec)));
        return all;
    }

    /** One for each declaration that differs. */
    public List<DeclarationEdit> editsTo(Declarations wanted) {
        return Stream.concat(
                        differing(sources, wanted.sources)
                                .map(name -> new DeclarationEdit(
                                        Kind.SOURCE,
                                        name,
                                        Optional.ofNullable(sources.get(name)).map(Declarations::fingerprintOf),
                                        Optional.ofNullable(wanted.sources.get(name)),
                                        Optional.empty())),
                        differing(sinks, wanted.sinks)
                                .map(name -> new DeclarationEdit(
                                        Kind.SINK,
                                        name,
                                        Optional.ofNullable(sinks.get(name)).map(Declarations::fingerprintOf),
                                        Optional.empty(),
                                        Optional.ofNullable(wanted.sinks.get(name)))))
                .toList();
    }

    public Declarations with(List<DeclarationEdit> edits) {
        var edited = new Declarations(new TreeMap<>(sources), new TreeMap<>(sinks));
        for (DeclarationEdit edit : edits) {
            switch (edit.kind()) {
                case SOURCE ->
                    edited.sources.compute(edit.name(), (_, _) -> edit.source().orElse(null));
                case SINK ->
                    edited.sinks.compute(edit.name(), (_, _) -> edit.sink().orElse(null));
            }
        }
        return edited;
    }

    private static Stream<String> differing(Map<String, ?> one, Map<String, ?> other) {
        return Stream.concat(one.keySet().stream(), other.keySet().stream())
                .distinct()
                .sorted()
                .filter(name -> !Objects.equals(one.get(name), other.get(name)));
    }

    static String fingerprintOf(Record spec) {
        return Expectation.fingerprintOf(List.of(Json.writeSorted(spec)));
    }
}
