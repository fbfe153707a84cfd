package dev.shunt.sql;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads and checks a graph's files. An instance remembers the graph that it last read, and is safe from any thread. A
 * view whose text and whose inputs' columns have not changed since comes back as the same object.
 */
public final class GraphReader {
    private Map<String, List<Definition>> parsedByText = Map.of();
    private Map<ViewContext, ViewDefinition> boundViews = Map.of();

    /** All that binding a view depends on. */
    private record ViewContext(String sql, List<List<Field>> inputFields, List<List<Integer>> inputKeys) {}

    /** Errors are SqlExceptions whose message starts with "path:line:column: ". */
    public synchronized Graph read(List<SourceFile> files) {
        var schema = new GrowingSchema();
        var tables = new ArrayList<TableDefinition>();
        var views = new ArrayList<ViewDefinition>();
        var renamings = new ArrayList<Renaming>();
        var stillBound = new HashMap<ViewContext, ViewDefinition>();
        for (Declaration declaration : DependencyOrder.of(parse(files))) {
            switch (declaration.definition()) {
                case Definition.Table table -> {
                    tables.add(Declaration.within(
                            declaration.file(), () -> new DefinitionBinder(schema, Zone.UTC).table(table)));
                    schema.add(tables.getLast());
                    renamings.addAll(DefinitionBinder.renamings(table));
                }
                case Definition.View view -> {
                    ViewContext context = schema.contextOf(view);
                    views.add(
                            boundViews.containsKey(context)
                                    ? boundViews.get(context)
                                    : Declaration.within(
                                            declaration.file(),
                                            () -> new DefinitionBinder(schema, Zone.UTC).view(view)));
                    stillBound.put(context, views.getLast());
                    schema.add(views.getLast());
                }
            }
        }
        boundViews = stillBound;
        return new Graph(List.copyOf(tables), List.copyOf(views), List.copyOf(renamings));
    }

    /** In the order of the paths, so that neither the graph nor the first error depends on how a folder was listed. */
    private List<Declaration> parse(List<SourceFile> files) {
        var stillParsed = new HashMap<String, List<Definition>>();
        var declarations = new ArrayList<Declaration>();
        for (SourceFile file :
                files.stream().sorted(Comparator.comparing(SourceFile::path)).toList()) {
            List<Definition> definitions = parsedByText.containsKey(file.text())
                    ? parsedByText.get(file.text())
                    : Declaration.within(file, () -> DefinitionParser.parse(file.text()));
            stillParsed.put(file.text(), definitions);
            definitions.forEach(definition -> declarations.add(new Declaration(file, definition)));
        }
        parsedByText = stillParsed;
        return declarations;
    }

    /** The definitions bound so far. */
    private static final class GrowingSchema implements Schema {
        private final Map<String, List<Field>> fields = new HashMap<>();
        private final Map<String, TableDefinition> tables = new HashMap<>();

        void add(TableDefinition table) {
            tables.put(table.name(), table);
            fields.put(table.name(), table.fields());
        }

        void add(ViewDefinition view) {
            fields.put(view.name(), view.fields());
        }

        ViewContext contextOf(Definition.View view) {
            return new ViewContext(
                    view.sql(),
                    view.inputs().stream()
                            .map(input -> fields.get(input.text()))
                            .toList(),
                    view.inputs().stream()
                            .map(input -> table(input.text())
                                    .map(TableDefinition::primaryKey)
                                    .orElse(List.of()))
                            .toList());
        }

        @Override
        public Optional<List<Field>> fields(String name) {
            return Optional.ofNullable(fields.get(name));
        }

        @Override
        public Optional<TableDefinition> table(String name) {
            return Optional.ofNullable(tables.get(name));
        }
    }
}
