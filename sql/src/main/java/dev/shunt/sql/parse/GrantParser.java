package dev.shunt.sql.parse;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Privilege;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.List;

/** Parses GRANT, also as pg_dump writes it. */
final class GrantParser {
    private GrantParser() {}

    /** The tokens stand after the word GRANT, of a statement that began at {@code start}. */
    static Definition.Granting parse(Tokens tokens, int start) {
        boolean all = tokens.accept("all", "privileges") || tokens.accept("all");
        List<Privilege> privileges = all ? List.of(Privilege.values()) : tokens.list(() -> privilege(tokens));
        tokens.expect("on");
        if (all && tokens.sees("schema")) {
            // In PostgreSQL that gives no right to any row.
            throw new SourceError(
                    start,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "GRANT ALL ON SCHEMA is not supported: for its tables and views, write ON ALL TABLES IN SCHEMA");
        }

        List<Name> relations = List.of();
        List<Name> schemas = List.of();
        if (tokens.accept("all", "tables", "in", "schema") || tokens.accept("schema")) {
            schemas = tokens.list(tokens::ownSchema);
        } else {
            tokens.accept("table");
            relations = tokens.list(() -> Tokens.joined(tokens.ownName()));
        }
        tokens.expect("to");
        List<Name> grantees = tokens.list(() -> grantee(tokens));
        tokens.refuse("with", "grant", "option");
        tokens.refuse("granted", "by");

        var grant = new Grant(
                privileges.stream().distinct().sorted().toList(), sorted(relations), sorted(schemas), sorted(grantees));
        return new Definition.Granting(new Name(start, grant.name()), grant, relations, tokens.textSince(start), start);
    }

    private static Privilege privilege(Tokens tokens) {
        Name word = tokens.label();
        if (tokens.sees("(")) {
            throw new SourceError(
                    tokens.offset(),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a grant on single columns is not supported: grant on a view that has only those");
        }
        return Privilege.named(word.text())
                .orElseThrow(() -> new SourceError(
                        word.offset(),
                        SqlState.FEATURE_NOT_SUPPORTED,
                        tokens.sees("to")
                                ? "a role's members are no part of the graph: have an admin send this statement to the cluster"
                                : "the privilege \"%s\" is not supported: there are SELECT, INSERT, UPDATE and DELETE"
                                        .formatted(word.text())));
    }

    private static Name grantee(Tokens tokens) {
        tokens.accept("group");
        return tokens.name();
    }

    private static List<String> sorted(List<Name> names) {
        return names.stream().map(Name::text).distinct().sorted().toList();
    }
}
