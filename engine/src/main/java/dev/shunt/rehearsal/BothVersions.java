package dev.shunt.rehearsal;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.planner.explain.ViewDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The SQL of the next version and, under other names, of the live one, both over the next version's tables. Filters are pushed down. */
final class BothVersions {
    /** No name that a statement gives has it. */
    private static final String LIVE = "\0";

    private final GraphVersion live;
    private final GraphVersion next;
    private final Map<String, Relation> queries = new TreeMap<>();
    private final List<String> edited = new ArrayList<>();
    private final Catalog catalog;

    BothVersions(GraphVersion live, GraphVersion next, Graph desired, Planner planner) {
        this.live = live;
        this.next = next;
        desired.views().forEach(view -> queries.put(view.name(), PushDownFilters.apply(view.query())));
        var relations = new HashMap<>(next.catalog().relations());
        live.catalog().relations().forEach((name, readable) -> relations.put(LIVE + name, readable));
        catalog = new Catalog(next.catalog().tables(), relations);
        if (desired.views().stream().anyMatch(view -> isRedefined(view.name()))) {
            live.catalog().tables().forEach((name, table) -> queries.put(LIVE + name, overNextVersion(table)));
            planner.readAside(live.sources()).views().forEach(view -> {
                Relation query = PushDownFilters.apply(view.query());
                queries.put(LIVE + view.name(), withLiveNames(query));
                if (queries.containsKey(view.name()) && !query.equals(queries.get(view.name()))) {
                    edited.add(view.name());
                }
            });
        }
    }

    Catalog catalog() {
        return catalog;
    }

    /** Of each view, and of the live version's tables. */
    Map<String, Relation> queries() {
        return queries;
    }

    /** The name of the view's live version, if that may have other rows of the same types. */
    Optional<String> differingVersionOf(String view) {
        return Optional.of(LIVE + view)
                .filter(old -> isRedefined(view)
                        && queries.get(old).types().equals(queries.get(view).types()));
    }

    /** What the expressions depend on that only one version has. */
    Lineage lineageOfTheEdit() {
        var lineage = new Lineage(queries);
        for (String view : edited) {
            lineage.addWhatDiffers(queries.get(view), queries.get(LIVE + view));
            lineage.addWhatDiffers(queries.get(LIVE + view), queries.get(view));
        }
        return lineage;
    }

    private boolean isRedefined(String view) {
        ViewDigest before = live.views().get(view);
        ViewDigest after = next.views().get(view);
        return before != null
                && !(before.rows().equals(after.rows()) && before.columns().equals(after.columns()));
    }

    /** A column that the next version lacks is NULL, and such a table is empty. */
    private Relation overNextVersion(Catalog.Writable table) {
        List<ColumnDefinition> columns = table.definition().columns();
        for (var later : next.catalog().tables().entrySet()) {
            if (later.getValue().store().id().equals(table.store().id())) {
                var scan = new Relation.Scan(
                        later.getKey(),
                        later.getValue().definition().columns().stream()
                                .map(ColumnDefinition::type)
                                .toList());
                var values = new ArrayList<Expression>();
                for (int position = 0; position < columns.size(); position++) {
                    int now = later.getValue().slots().indexOf(table.slots().get(position));
                    var type = columns.get(position).type();
                    values.add(
                            now >= 0 && scan.types().get(now).kind() == type.kind()
                                    ? new Expression.Column(now, type)
                                    : new Expression.Constant(null, type));
                }
                return new Relation.Project(scan, values);
            }
        }
        return new Relation.Values(
                List.of(), columns.stream().map(ColumnDefinition::type).toList());
    }

    private static Relation withLiveNames(Relation query) {
        return query instanceof Relation.Scan scan
                ? new Relation.Scan(LIVE + scan.name(), scan.types())
                : query.with(
                        query.inputs().stream().map(BothVersions::withLiveNames).toList(), same -> same);
    }
}
