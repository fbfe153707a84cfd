package dev.shunt.graphtest;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Name;
import dev.shunt.value.SqlException;
import java.util.Comparator;
import java.util.List;

/**
 * A data test's query, with every table and view that it names moved to the schema {@code held}. A {@code search_path} would leave
 * qualified names at the live version, and the test would pass for the wrong rows.
 *
 * @param inputs their names in the graph
 */
record HeldQuery(DataTest test, String sql, List<String> inputs) {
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
        var view = (Definition.View) DefinitionParser.parse(file.text()).getFirst();
        var sql = new StringBuilder(view.sql());
        view.inputs().stream()
                .map(Name::offset)
                .distinct()
                .sorted(Comparator.reverseOrder())
                .forEach(offset -> sql.insert(offset, Catalog.held("")));
        return new HeldQuery(
                test,
                sql.substring(HEAD.length()),
                view.inputs().stream().map(Name::text).toList());
    }
}
