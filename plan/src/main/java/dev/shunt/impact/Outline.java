package dev.shunt.impact;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.Lineage;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.normalize.GraphNormalizer;
import dev.shunt.planner.normalize.NormalView;
import dev.shunt.planner.normalize.RankingPrecedent;
import dev.shunt.planner.normalize.SharedGroups;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.text.ValidPart;
import dev.shunt.value.SqlException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** One version's tables and views: how each is written, where its columns come from, and what they mean. */
public final class Outline {
    /** Equal identities, in any two versions of one cluster's graph, mean equal contents. */
    record Entry(Lineage.Relation lineage, Identity rows, Map<String, Identity> columns) {}

    private final long version;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private final Map<String, List<Field>> fields = new HashMap<>();
    private final Map<String, WrittenDefinition> written = new HashMap<>();

    public Outline(GraphVersion version) {
        this(version, new GraphReader(), new GraphNormalizer());
    }

    /** What the reader and the normalizer remember of another version is not worked out again. */
    Outline(GraphVersion version, GraphReader reader, GraphNormalizer normalizer) {
        this.version = version.number();
        List<SourceFile> files = validPartOf(version.sources(), reader);
        WrittenDefinition.allIn(files).forEach(each -> written.put(each.name(), each));
        Graph graph = reader.read(files);
        graph.tables().forEach(this::add);
        normalizer
                .normalize(
                        version.catalog().tables(),
                        graph.views(),
                        new SharedGroups(_ -> false),
                        RankingPrecedent.CANONICAL,
                        Set.of())
                .forEach(this::add);
    }

    /** The plan that mends an invalid live graph must be shown too. */
    private static List<SourceFile> validPartOf(List<SourceFile> files, GraphReader reader) {
        try {
            var _ = reader.read(files);
            return files;
        } catch (SqlException invalid) {
            return ValidPart.of(files).files();
        }
    }

    public Lineage lineage() {
        return new Lineage(
                version, entries.values().stream().map(Entry::lineage).toList());
    }

    /** Each comes after its inputs. */
    List<String> names() {
        return List.copyOf(entries.keySet());
    }

    Optional<Entry> entry(String name) {
        return Optional.ofNullable(entries.get(name));
    }

    private void add(TableDefinition table) {
        fields.put(table.name(), table.fields());
        var identities = new LinkedHashMap<String, Identity>();
        table.fields()
                .forEach(field ->
                        identities.put(field.name(), Identity.of(field.type().sqlName())));
        List<Lineage.Column> columns = table.fields().stream()
                .map(field -> new Lineage.Column(field.name(), field.type().sqlName(), List.of()))
                .toList();
        entries.put(
                table.name(),
                new Entry(relation(table.name(), List.of(), columns, List.of()), Identity.of("table"), identities));
    }

    private void add(NormalView view) {
        ViewDefinition definition = view.definition();
        List<Field> own = definition.fields();
        Trace trace = Trace.of(definition.query(), fields);
        fields.put(view.name(), own);
        var identities = new LinkedHashMap<String, Identity>();
        var meaning = new ColumnMeaning();
        for (int column = 0; column < own.size(); column++) {
            identities.put(
                    own.get(column).name(),
                    meaning.of(view.block().columns().get(column), view.block().rows()));
        }
        List<Lineage.Column> columns = IntStream.range(0, own.size())
                .mapToObj(column -> new Lineage.Column(
                        own.get(column).name(),
                        own.get(column).type().sqlName(),
                        List.copyOf(trace.columns().get(column))))
                .toList();
        entries.put(
                view.name(),
                new Entry(
                        relation(view.name(), view.inputs(), columns, List.copyOf(trace.rows())),
                        view.rowsId(),
                        identities));
    }

    private Lineage.Relation relation(
            String name, List<String> inputs, List<Lineage.Column> columns, List<Lineage.Origin> rowsFrom) {
        if (ClockTables.has(name)) {
            return new Lineage.Relation(
                    name, name.equals(ClockTables.LATEST), "", ClockTables.VIEW.sql(), inputs, columns, rowsFrom);
        }
        WrittenDefinition text = written.get(name);
        if (text == null) {
            // A table's retention has brought this index.
            WrittenDefinition table = written.get(inputs.getFirst());
            return new Lineage.Relation(name, true, table.path(), table.sql(), inputs, columns, rowsFrom);
        }
        return new Lineage.Relation(name, text.isView(), text.path(), text.sql(), inputs, columns, rowsFrom);
    }
}
