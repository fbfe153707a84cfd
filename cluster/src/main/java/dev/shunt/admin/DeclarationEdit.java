package dev.shunt.admin;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Adds, changes or removes one source or sink, at the swap of its migration. A removal has neither a {@code source} nor a {@code sink}.
 *
 * @param replaces the fingerprint of the declaration that was live when the edit was made, if there was one
 */
@Since(5)
public record DeclarationEdit(
        Kind kind, String name, Optional<String> replaces, Optional<SourceSpec> source, Optional<SinkSpec> sink) {
    public enum Kind {
        SOURCE,
        SINK;

        String label(String name) {
            return name().toLowerCase(Locale.ROOT) + " " + name;
        }
    }

    public DeclarationEdit {
        SourceSpec.require(
                kind == Kind.SOURCE ? sink.isEmpty() : source.isEmpty(), "the declaration is of the other kind");
    }

    /** Its name in plans and in the history, such as {@code source shop}. */
    public String label() {
        return kind.label(name);
    }

    /** Of what it declares. */
    public Optional<String> fingerprint() {
        return source.map(Declarations::fingerprintOf).or(() -> sink.map(Declarations::fingerprintOf));
    }

    /** The same, in place of the declaration with this fingerprint. */
    public DeclarationEdit replacing(String live) {
        return new DeclarationEdit(kind, name, Optional.of(live), source, sink);
    }

    /** Such as {@code Add source shop.} */
    public String sentence() {
        return "%s %s.".formatted(removes() ? "Remove" : replaces.isEmpty() ? "Add" : "Change", label());
    }

    public TableChange lineOfPlan() {
        TableChange.Action action = removes()
                ? TableChange.Action.DROP
                : replaces.isEmpty() ? TableChange.Action.CREATE : TableChange.Action.ALTER;
        String effect = source.map(spec ->
                        "it feeds %s; a view over a table that it has yet to copy waits, or is not fresh until then"
                                .formatted(String.join(
                                        ", ",
                                        spec.tables().keySet().stream().sorted().toList())))
                .or(() -> sink.map(spec -> "it writes %s to the topic %s from the swap on"
                        .formatted(spec.view(), spec.kafka().topic())))
                .orElse("it stops at the swap");
        return new TableChange(label(), action, ChangeClass.METADATA, effect, "", List.of());
    }

    /** A table or view has such a name only if it was written in quotes. */
    public static boolean isLineOfOne(TableChange line) {
        return Stream.of(Kind.values()).anyMatch(kind -> line.name().startsWith(kind.label("")));
    }

    public static boolean isLineOfASource(TableChange line) {
        return line.name().startsWith(Kind.SOURCE.label(""));
    }

    /** What no two running migrations may both edit. A table has one source, and a topic one sink. */
    public Stream<String> claimedNames() {
        return Stream.of(
                        Stream.of(label()),
                        source.stream()
                                .flatMap(
                                        spec -> Stream.concat(spec.tables().keySet().stream(), spec.rejects().stream()))
                                .map(table -> "the source of " + table),
                        sink.stream()
                                .map(spec ->
                                        "the sink to the topic " + spec.kafka().topic()))
                .flatMap(names -> names);
    }

    private boolean removes() {
        return source.isEmpty() && sink.isEmpty();
    }
}
