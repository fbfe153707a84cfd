package dev.shunt.cli.track;

import dev.shunt.admin.DeclarationEdit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a base keeps of a source or sink. Without a fingerprint, it is an edit that removes one. */
public record Declared(String label, Optional<String> fingerprint) {
    public static Declared of(DeclarationEdit edit) {
        return new Declared(edit.label(), edit.fingerprint());
    }

    /** The edits that lead from some fingerprints to others. */
    public static List<Declared> between(Map<String, String> before, Map<String, String> after) {
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .filter(label -> !Objects.equals(before.get(label), after.get(label)))
                .map(label -> new Declared(label, Optional.ofNullable(after.get(label))))
                .toList();
    }

    /** Of two with one label, the later counts. */
    public static Map<String, String> byLabel(List<Declared> all) {
        var fingerprints = new TreeMap<String, String>();
        all.forEach(each -> fingerprints.compute(each.label, (_, _) -> each.fingerprint.orElse(null)));
        return fingerprints;
    }
}
