package dev.shunt.sql.parse;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the {@code COMMENT ON} statements of a graph say. They are kept only in its files. Of two on one subject the later counts. */
public record Comments(Map<Subject, String> texts) {
    private static final Pattern HINT = Pattern.compile("\\bcomment\\b", Pattern.CASE_INSENSITIVE);

    private static final String PREFIX = "comment on ";

    public sealed interface Subject {}

    public record OfSchema(String schema) implements Subject {}

    /** A table, a view or an index. */
    public record OfRelation(String relation) implements Subject {}

    public record OfColumn(String relation, String column) implements Subject {}

    public static Comments in(List<SourceFile> files) {
        var texts = new HashMap<Subject, String>();
        files.stream()
                .filter(file -> HINT.matcher(file.text()).find())
                .sorted(Comparator.comparing(SourceFile::path))
                .forEach(file -> read(file.text(), texts));
        return new Comments(Map.copyOf(texts));
    }

    public Optional<String> on(Subject subject) {
        return Optional.ofNullable(texts.get(subject));
    }

    /** The subjects of which the two say different things, in words, and sorted. */
    public List<String> differingFrom(Comments other) {
        return Stream.concat(texts.keySet().stream(), other.texts.keySet().stream())
                .filter(subject -> !on(subject).equals(other.on(subject)))
                .map(subject -> switch (subject) {
                    case OfSchema(String schema) -> PREFIX + "schema " + schema;
                    case OfRelation(String relation) -> PREFIX + relation;
                    case OfColumn(String relation, String column) -> PREFIX + "column " + relation + "." + column;
                })
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether a line of a plan has such a name. */
    public static boolean isSubject(String name) {
        return name.startsWith(PREFIX);
    }

    private static void read(String text, Map<Subject, String> texts) {
        var tokens = new Tokens(text);
        while (!tokens.atEnd()) {
            try {
                Optional<Subject> subject = tokens.accept("comment", "on") ? subject(tokens) : Optional.empty();
                if (subject.isPresent() && tokens.accept("is")) {
                    String said = tokens.sees("null")
                            ? ""
                            : tokens.next(TokenKind.STRING).text();
                    texts.compute(subject.get(), (_, _) -> said.isEmpty() ? null : said);
                }
            } catch (SourceError _) {
                // A graph may say anything before IS. What names no subject has no place in the catalog.
            }
            tokens.skipStatement();
            tokens.accept(";");
        }
    }

    private static Optional<Subject> subject(Tokens tokens) {
        if (tokens.accept("schema")) {
            return Optional.of(new OfSchema(tokens.name().text()));
        }
        if (tokens.accept("column")) {
            var parts = new ArrayList<>(List.of(tokens.name()));
            while (tokens.accept(".")) {
                parts.add(tokens.label());
            }
            String column = parts.removeLast().text();
            return parts.isEmpty() ? Optional.empty() : Optional.of(new OfColumn(joined(parts), column));
        }
        tokens.accept("materialized");
        return tokens.accept("table") || tokens.accept("view") || tokens.accept("index")
                ? Optional.of(new OfRelation(joined(tokens.qualifiedName())))
                : Optional.empty();
    }

    private static String joined(List<Name> parts) {
        return Tokens.joined(Tokens.withoutDatabase(parts)).text();
    }
}
