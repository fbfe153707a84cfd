package dev.shunt.sql.parse;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A graph's {@code COMMENT ON} statements. They are kept only in its files. Of two on one subject the later counts. */
public final class Comments {
    private static final Pattern HINT = Pattern.compile("comment", Pattern.CASE_INSENSITIVE);

    private static final String PREFIX = "comment on ";

    public sealed interface Subject {}

    public record OfSchema(String schema) implements Subject {}

    /** A table, a view or an index. */
    public record OfRelation(String relation) implements Subject {}

    public record OfColumn(String relation, String column) implements Subject {}

    /** @param says empty for NULL */
    public record Statement(Subject subject, String says, String path, int offset, String sql) {
        /** What plans and edits call it. */
        public String name() {
            return nameOf(subject);
        }
    }

    private final List<Statement> statements = new ArrayList<>();
    private final Map<String, Statement> counting = new HashMap<>();

    private Comments() {}

    public static Comments in(List<SourceFile> files) {
        var comments = new Comments();
        files.stream()
                .filter(file -> HINT.matcher(file.text()).find())
                .sorted(Comparator.comparing(SourceFile::path))
                .forEach(comments::read);
        comments.statements.forEach(statement -> comments.counting.put(statement.name(), statement));
        return comments;
    }

    /** Also those that do not count. */
    public List<Statement> statements() {
        return Collections.unmodifiableList(statements);
    }

    public Set<String> names() {
        return Collections.unmodifiableSet(counting.keySet());
    }

    public Optional<Statement> named(String name) {
        return Optional.ofNullable(counting.get(name));
    }

    public Optional<String> on(Subject subject) {
        return named(nameOf(subject)).map(Statement::says).filter(text -> !text.isEmpty());
    }

    /** The names of those that the two write differently, sorted. */
    public List<String> differingFrom(Comments other) {
        return Stream.concat(names().stream(), other.names().stream())
                .filter(name -> !named(name)
                        .map(Statement::sql)
                        .equals(other.named(name).map(Statement::sql)))
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether a comment could have this name. */
    public static boolean isSubject(String name) {
        return name.startsWith(PREFIX);
    }

    private static String nameOf(Subject subject) {
        return PREFIX
                + switch (subject) {
                    case OfSchema(String schema) -> "schema " + schema;
                    case OfRelation(String relation) -> relation;
                    case OfColumn(String relation, String column) -> "column " + relation + "." + column;
                };
    }

    private void read(SourceFile file) {
        var tokens = new Tokens(file.text());
        while (!tokens.atEnd()) {
            int start = tokens.offset();
            try {
                Optional<Subject> subject = tokens.accept("comment", "on") ? subject(tokens) : Optional.empty();
                if (subject.isPresent() && tokens.accept("is")) {
                    String says = tokens.accept("null")
                            ? ""
                            : tokens.next(TokenKind.STRING).text();
                    statements.add(new Statement(subject.get(), says, file.path(), start, tokens.textSince(start)));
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
