package dev.shunt.inspect;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Standing;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.inspect.Inspection.Verdict;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;

/** Compares a table or view of the held version with the live one, on the columns that both have. */
public record VersionDiff(QueryRunner runner, Snapshot snapshot) {
    /** Where both versions read the same flows, the rows are the same without looking. */
    public static List<String> changed(Catalog catalog) {
        String schema = Catalog.held("");
        return catalog.relations().keySet().stream()
                .filter(name -> !catalog.isIndex(name))
                .map(name -> name.startsWith(schema) ? name.substring(schema.length()) : name)
                .distinct()
                .filter(name -> !Objects.equals(
                        catalog.relations().get(name), catalog.relations().get(Catalog.held(name))))
                .toList();
    }

    public Finding compare(Request request) {
        String name = request.name();
        Optional<List<Field>> live = snapshot.catalog().fields(name);
        Optional<List<Field>> held = snapshot.catalog().fields(Catalog.held(name));
        List<Field> before = live.or(() -> held)
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_TABLE, "neither version has \"" + name + '"'));
        Optional<Standing.Objection> objection = Standing.objectionTo(List.of(name, Catalog.held(name)), snapshot);
        if (objection.isPresent()) {
            return new Finding(
                    name,
                    Verdict.UNDECIDED,
                    snapshot.point().position(),
                    RowCounts.NONE,
                    objection.get().why());
        }
        List<Field> after = held.orElse(before);
        List<Field> shared = before.stream()
                .flatMap(field -> named(field.name(), after).map(other -> common(field, other)).stream())
                .toList();
        RowCounts rows = new RowComparison(runner, snapshot, select(name, shared), select(Catalog.held(name), shared))
                .run(request, shared.stream().map(Field::name).toList());
        String note = live.isEmpty() ? "it is new" : held.isEmpty() ? "it is dropped" : describeColumns(before, after);
        return new Finding(
                name,
                rows.differs() || !note.isEmpty() ? Verdict.DIFFERENT : Verdict.SAME,
                snapshot.point().position(),
                rows,
                note);
    }

    /** What a version lacks has no rows. */
    private Relation select(String name, List<Field> wanted) {
        Optional<List<Field>> found = snapshot.catalog().fields(name);
        if (found.isEmpty()) {
            return new Relation.Values(
                    List.of(), wanted.stream().map(Field::type).toList());
        }
        List<String> names = found.get().stream().map(Field::name).toList();
        var scan = new Relation.Scan(name, found.get().stream().map(Field::type).toList());
        List<Expression> columns = Relations.columns(scan);
        return new Relation.Project(
                scan,
                wanted.stream()
                        .map(field -> Calls.cast(columns.get(names.indexOf(field.name())), field.type()))
                        .toList());
    }

    /** Numbers are compared as numbers, and other types that have changed by their text. */
    private static Field common(Field first, Field second) {
        boolean comparable = first.type().kind() == second.type().kind()
                || (first.type().kind().number() && second.type().kind().number());
        return new Field(
                first.name(),
                comparable
                        ? Calls.commonType(List.of(first.type(), second.type())).unconstrained()
                        : Type.TEXT);
    }

    private static String describeColumns(List<Field> before, List<Field> after) {
        var changes = new StringJoiner(", ");
        for (Field field : after) {
            Optional<Field> old = named(field.name(), before);
            if (!old.equals(Optional.of(field))) {
                changes.add("column " + field.name()
                        + (old.isEmpty()
                                ? " is new"
                                : " becomes " + field.type().sqlName()));
            }
        }
        before.stream()
                .filter(field -> named(field.name(), after).isEmpty())
                .forEach(field -> changes.add("column " + field.name() + " is dropped"));
        return changes.toString();
    }

    private static Optional<Field> named(String name, List<Field> fields) {
        return fields.stream().filter(field -> field.name().equals(name)).findFirst();
    }
}
