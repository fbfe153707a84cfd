package dev.shunt.session.syntax;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The JDBC driver knows all our types by heart but INTERVAL, and asks {@code pg_catalog.pg_type} about that as soon as
 * it meets such a column or parameter. There is no such table, so its questions are turned into plain queries.
 */
final class TypeLookups {
    private record Lookup(Pattern question, String answer) {
        /** The question's one argument is a parameter, or in the simple protocol a literal. */
        Lookup(String opening, String answer) {
            this(
                    Pattern.compile(
                            opening + ".* FROM +pg_catalog\\.pg_type .*WHERE .*?(\\$1|'\\w+').*", Pattern.DOTALL),
                    answer);
        }
    }

    private static final int MAX_CHARACTERS = 1000;
    private static final List<Lookup> LOOKUPS = List.of(
            new Lookup(
                    "SELECT typinput\\b",
                    "SELECT false AS is_array, 'b' AS typtype, 'interval' AS typname, 1186 AS oid WHERE 1186 = "),
            new Lookup(
                    "SELECT pg_type\\.oid, typname", "SELECT 1186 AS oid, 'interval' AS typname WHERE 'interval' = "),
            new Lookup(
                    "SELECT [^,]+, n\\.nspname, t\\.typname",
                    "SELECT true AS visible, 'pg_catalog' AS nspname, 'interval' AS typname WHERE 1186 = "));

    private TypeLookups() {}

    /** Any other query comes back as it is. */
    static Span translate(Span query) {
        if (query.length() <= MAX_CHARACTERS) {
            for (Lookup lookup : LOOKUPS) {
                Matcher question = lookup.question().matcher(query.script()).region(query.start(), query.end());
                if (question.matches()) {
                    return Span.of(lookup.answer() + question.group(1));
                }
            }
        }
        return query;
    }
}
