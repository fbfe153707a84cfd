package dev.shunt.sql;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.sql.bind.FunctionNames;
import dev.shunt.sql.bind.Subqueries;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.parse.RenamingComments;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Reads and checks a graph's files. An instance remembers the graph that it last read, and is safe from any thread. A
 * view whose text and whose inputs' columns have not changed since comes back as the same object.
 */
public final class GraphReader {
    private final Subqueries subqueries;
    private final UnaryOperator<TableDefinition> asSeen;
    private Map<String, List<Definition>> parsedByText = Map.of();
    private Map<ViewContext, BoundView> boundViews = Map.of();

    private volatile Optional<Read> last = Optional.empty();

    private record Read(List<SourceFile> files, Graph graph) {}

    /** All that binding a view depends on. */
    private record ViewContext(String sql, Zone zone, List<List<Field>> inputFields, List<List<Integer>> inputKeys) {}

    public GraphReader() {
        this(Subqueries.GUARDED);
    }

    public GraphReader(Subqueries subqueries) {
        this(subqueries, table -> table);
    }

    private GraphReader(Subqueries subqueries, UnaryOperator<TableDefinition> asSeen) {
        this.subqueries = subqueries;
        this.asSeen = asSeen;
    }

    /** For the rows of unit tests. They may leave their keys out, and must not then pass for rows that an outer join lacks. */
    public static GraphReader givingEveryTableARowId() {
        return new GraphReader(Subqueries.GUARDED, TableDefinition::withRowId);
    }

    /** One that starts with all that this remembers, and whose reading leaves this as it is. */
    public synchronized GraphReader copy() {
        var copy = new GraphReader(subqueries, asSeen);
        copy.parsedByText = parsedByText;
        copy.boundViews = boundViews;
        return copy;
    }

    /** Fails with a SqlException that has a line for each error, which starts with "path:line:column: ". */
    public Graph read(List<SourceFile> files) {
        return last.filter(known -> known.files.equals(files))
                .map(Read::graph)
                .orElseGet(() -> read(files, BindingMeter.NONE));
    }

    /** The meter is told of every definition, also of those that need not be bound again. */
    public Graph read(List<SourceFile> files, BindingMeter meter) {
        var errors = new GraphErrors();
        Graph graph = read(files, meter, errors);
        errors.throwIfAny();
        last = Optional.of(new Read(List.copyOf(files), graph));
        return graph;
    }

    /** The errors with which {@link #read} fails, up to the number that it lists. */
    public List<Mistake> mistakesIn(List<SourceFile> files) {
        var errors = new GraphErrors();
        read(files, BindingMeter.NONE, errors);
        return errors.mistakes();
    }

    private synchronized Graph read(List<SourceFile> files, BindingMeter meter, GraphErrors errors) {
        List<Declaration> declarations = DependencyOrder.of(parse(files, errors), errors::add);
        Zone zone = zoneOf(declarations, errors);
        var schema = new GrowingSchema();
        var tables = new LinkedHashMap<String, TableDefinition>();
        var views = new ArrayList<ViewDefinition>();
        var renamings = new ArrayList<Renaming>();
        var grants = new ArrayList<Grant>();
        var stillBound = new HashMap<ViewContext, BoundView>();
        for (Declaration declaration : declarations) {
            switch (declaration.definition()) {
                case Definition.Table table ->
                    errors.attempt(declaration, () -> new DefinitionBinder(schema, zone).table(table, meter))
                            .map(asSeen)
                            .ifPresent(bound -> {
                                tables.put(bound.name(), bound);
                                schema.add(bound);
                                table.rollup()
                                        .filter(rollup -> schema.fields(
                                                        rollup.from().text())
                                                .isPresent())
                                        .flatMap(rollup -> errors.attempt(
                                                declaration,
                                                () -> ExpiryBinder.withRollup(rollup, bound, schema, zone)))
                                        .ifPresent(expiring -> {
                                            tables.put(expiring.name(), expiring);
                                            schema.add(expiring);
                                        });
                                renamings.addAll(RenamingComments.of(table));
                            });
                case Definition.View view -> {
                    ViewContext context = schema.contextOf(declaration, zone);
                    bind(declaration, view, meter.isNew(view.name().text()), context, schema, errors)
                            .ifPresent(bound -> {
                                bound.reportTo(meter);
                                views.add(bound.definition());
                                schema.add(bound.definition());
                                stillBound.put(context, bound);
                            });
                }
                case Definition.Index index -> {
                    ViewContext context = schema.contextOf(declaration, zone);
                    Optional.ofNullable(boundViews.get(context))
                            .or(() -> schema.fields(index.relation().name().text())
                                    .flatMap(_ -> errors.attempt(
                                            declaration,
                                            () -> new BoundView(new IndexBinder(index, schema, zone).bind(), false))))
                            .ifPresent(bound -> {
                                bound.reportTo(meter);
                                views.add(bound.definition());
                                stillBound.put(context, bound);
                            });
                }
                case Definition.Granting granting -> grants.add(granting.grant());
                case Definition.TimeZone _, Definition.Faulty _ -> {}
            }
        }
        views.addAll(0, indexesOfExpiry(declarations, schema, zone, errors));
        if (errors.mistakes().isEmpty()) {
            boundViews = stillBound;
        }
        if (views.stream().anyMatch(view -> ClockTables.isNeededBy(view.query()))) {
            tables.put(
                    ClockTables.TICKS,
                    ClockTables.ticksFrom(new Expression.Constant(null, Type.TIMESTAMPTZ), Optional.empty()));
            views.addFirst(ClockTables.VIEW);
        }
        return new Graph(List.copyOf(tables.values()), List.copyOf(views), List.copyOf(renamings), List.copyOf(grants));
    }

    private static List<ViewDefinition> indexesOfExpiry(
            List<Declaration> declarations, Schema schema, Zone zone, GraphErrors errors) {
        var indexes = new LinkedHashMap<String, ViewDefinition>();
        for (Declaration declaration : declarations) {
            schema.table(declaration.name())
                    .flatMap(table -> ExpiryBinder.indexOf(table, schema, zone))
                    .ifPresent(index -> indexes.put(index.name(), index));
        }
        for (Declaration declaration : declarations) {
            if (indexes.containsKey(declaration.name())) {
                errors.add(
                        declaration,
                        new SourceError(
                                declaration.definition().name().offset(),
                                SqlState.DUPLICATE_TABLE,
                                "\"%s\" is the name of the index by which a table's rows expire"
                                        .formatted(declaration.name())));
            }
        }
        return List.copyOf(indexes.values());
    }

    /** Binding stops at a view's first error, and cannot begin if an input has one. Unknown functions are reported even so. */
    private Optional<BoundView> bind(
            Declaration declaration,
            Definition.View view,
            boolean isNew,
            ViewContext context,
            Schema schema,
            GraphErrors errors) {
        Optional<BoundView> bound = context.inputFields.stream().anyMatch(Objects::isNull)
                ? Optional.empty()
                : Optional.ofNullable(boundViews.get(context))
                        .filter(known -> !(isNew && known.isRefusedIfNew()))
                        .or(() -> errors.attempt(
                                declaration,
                                () -> DefinitionBinder.view(view, isNew, subqueries, schema, context.zone)));
        if (bound.isEmpty()) {
            view.functions().stream()
                    .filter(name -> !FunctionNames.isSupported(name.text()))
                    .forEach(name -> errors.add(
                            declaration,
                            new SourceError(
                                    name.offset(),
                                    SqlState.UNDEFINED_FUNCTION,
                                    "function " + name.text() + "() does not exist or is not supported")));
        }
        return bound;
    }

    private static Zone zoneOf(List<Declaration> declarations, GraphErrors errors) {
        for (Declaration declaration : declarations) {
            if (declaration.definition() instanceof Definition.TimeZone set) {
                return errors.attempt(
                                declaration,
                                () -> SourceError.at(
                                        set.zone().offset(),
                                        () -> Zone.ofSetting(set.zone().text())))
                        .orElse(Zone.UTC);
            }
        }
        return Zone.UTC;
    }

    /** In the order of the paths, so that neither the graph nor its errors depend on how a folder was listed. */
    private List<Declaration> parse(List<SourceFile> files, GraphErrors errors) {
        var stillParsed = new HashMap<String, List<Definition>>();
        var declarations = new ArrayList<Declaration>();
        for (SourceFile file :
                files.stream().sorted(Comparator.comparing(SourceFile::path)).toList()) {
            List<Definition> definitions = parsedByText.containsKey(file.text())
                    ? parsedByText.get(file.text())
                    : DefinitionParser.parseAll(file.text());
            stillParsed.put(file.text(), definitions);
            for (Definition definition : definitions) {
                var declaration = new Declaration(file, definition);
                if (definition instanceof Definition.Faulty faulty) {
                    errors.add(declaration, explained(faulty.error(), file.text()));
                }
                if (!declaration.name().isEmpty()) {
                    declarations.add(declaration);
                }
            }
        }
        parsedByText = stillParsed;
        return declarations;
    }

    /** Text from a web page or a chat often has spaces that only look like one. As in PostgreSQL, they are part of a name. */
    private static SourceError explained(SourceError error, String text) {
        int lineStart = text.lastIndexOf('\n', error.offset() - 1) + 1;
        int space = text.indexOf('\u00A0', lineStart);
        return space < 0 || text.lastIndexOf('\n', space) >= lineStart
                ? error
                : new SourceError(
                        error.offset(),
                        error.state(),
                        error.getMessage() + "; the line has a no-break space (U+00A0), which is no space in SQL");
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

        ViewContext contextOf(Declaration view, Zone zone) {
            return new ViewContext(
                    view.definition().sql(),
                    zone,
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
