package dev.shunt.graphtest;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.scan.TokenScanner;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.value.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A data test's query, whose names can be moved to the schema {@code held}. A {@code search_path} would leave qualified names at the
 * live version, and the test would pass for the wrong rows.
 *
 * @param view the test as the definition of a view
 */
record HeldQuery(DataTest test, Definition.View view) {
    private static final String HEAD = "CREATE VIEW test AS\n";

    /** Throws an {@link IllegalArgumentException} unless the test is one query. */
    static HeldQuery of(DataTest test) {
        var file = new SourceFile("its SQL", HEAD + test.sql());
        try {
            if (WrittenDefinition.allIn(List.of(file)).size() != 1) {
                throw new IllegalArgumentException("%s: %s must be one query.".formatted(test.place(), test.name()));
            }
        } catch (SqlException invalid) {
            throw new IllegalArgumentException(
                    "%s: %s is no query: %s"
                            .formatted(
                                    test.place(),
                                    test.name(),
                                    invalid.getMessage().replaceFirst("^its SQL:[\\d:]+ ", "")),
                    invalid);
        }
        return new HeldQuery(
                test, (Definition.View) DefinitionParser.parse(file.text()).getFirst());
    }

    /** The names in the graph of what it reads. */
    List<String> inputs() {
        return view.inputs().stream().map(Name::text).toList();
    }

    /** The schema {@code held} has all holds together, so only what one migration has {@code changed} is read there. */
    String sql(Set<String> changed) {
        var sql = new StringBuilder(view.sql());
        for (List<Name> parts : dottedNames().reversed()) {
            Optional<Name> input = view.inputs().stream()
                    .filter(name -> parts.stream().anyMatch(part -> part.offset() == name.offset()))
                    .findFirst();
            input.or(() -> tableBeforeColumn(parts))
                    .filter(table -> changed.contains(table.text()))
                    .ifPresent(table -> sql.replace(parts.getFirst().offset(), table.offset(), Catalog.held("")));
        }
        return sql.substring(HEAD.length());
    }

    /** Of {@code marts.revenue.total}. Without a schema it may be an alias, and holds for either version. */
    private static Optional<Name> tableBeforeColumn(List<Name> parts) {
        if (parts.size() < 3) {
            return Optional.empty();
        }
        Name schema = parts.get(parts.size() - 3);
        Name table = parts.get(parts.size() - 2);
        return Optional.of(
                schema.text().equals("public") ? table : new Name(schema.offset(), schema.text() + "." + table.text()));
    }

    /** All tokens but the dots, with those together that dots join. */
    private List<List<Name>> dottedNames() {
        var names = new ArrayList<List<Name>>();
        var scanner = new TokenScanner(view.sql(), HEAD.length(), view.sql().length());
        boolean isAfterDot = false;
        for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
            boolean isDot =
                    scanner.kind() == TokenKind.PUNCTUATION && scanner.value().equals(".");
            if (!isDot) {
                if (!isAfterDot) {
                    names.add(new ArrayList<>());
                }
                names.getLast().add(new Name(scanner.start(), scanner.value()));
            }
            isAfterDot = isDot;
        }
        return names;
    }
}
