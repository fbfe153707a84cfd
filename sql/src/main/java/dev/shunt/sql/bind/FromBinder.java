package dev.shunt.sql.bind;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.sql.bind.Namespace.Entry;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Binds FROM clauses. */
public final class FromBinder {
    private static final From.Match CROSS = new From.Using(List.of());

    private final Environment environment;

    public FromBinder(Environment environment) {
        this.environment = environment;
    }

    public FromClause bind(List<From> items) {
        if (items.isEmpty()) {
            return FromClause.NONE;
        }
        FromClause source = bind(items.getFirst(), environment);
        for (From item : items.subList(1, items.size())) {
            source = join(source, new From.Join(0, From.Side.NEITHER, items.getFirst(), item, CROSS), environment);
        }
        return source;
    }

    public static SourceError noSuchRelation(Name name, String hint) {
        return new SourceError(
                name.offset(), SqlState.UNDEFINED_TABLE, "relation \"" + name.text() + "\" does not exist" + hint);
    }

    /** {@code lateral} also sees the items to the left. */
    private FromClause bind(From item, Environment lateral) {
        return switch (item) {
            case From.Table table ->
                table(
                        isCommonTable(table)
                                ? table
                                : table.in(environment.binding().schema()));
            case From.Invoked invoked -> function(invoked, lateral);
            case From.Derived derived ->
                aliased(
                        QueryBinder.bindSource(
                                derived.query(), derived.lateral(), derived.lateral() ? lateral : environment),
                        derived.alias());
            case From.Join join -> join(bind(join.left(), lateral), join, lateral);
            case From.AliasedJoin(From join, From.Alias alias) -> {
                FromClause inner = bind(join, lateral);
                List<Entry> entries = Namespace.shown(inner.names().columns());
                var columns = new Relation.Project(
                        inner.relation(), entries.stream().map(Entry::value).toList());
                List<String> names = entries.stream().map(Entry::name).toList();
                yield aliased(new BoundQuery(alias.name().offset(), columns, names), alias);
            }
        };
    }

    private FromClause join(FromClause left, From.Join join, Environment lateral) {
        var leftScope = new SelectScope(lateral, left);
        FromClause right = bind(join.right(), leftScope.forSubqueries());
        Binding binding = environment.binding();
        List.of(left, right).forEach(side -> binding.carrying().noteJoinOf(side.relation(), binding.isDefinition()));
        return new JoinBinder(environment, join, side(left, join, From.Side.RIGHT), side(right, join, From.Side.LEFT))
                .bind(leftScope.meanings(right.relation()));
    }

    private static FromClause side(FromClause side, From.Join join, From.Side other) {
        boolean mayLack = join.preserved() == other || join.preserved() == From.Side.BOTH;
        return new FromClause(side.relation(), side.names().optionalIf(mayLack), side.ordered());
    }

    private FromClause table(From.Table table) {
        Name name = table.name();
        From.Alias alias = table.alias().orElse(new From.Alias(table.lastPart(), List.of()));
        if (isCommonTable(table)) {
            return aliased(environment.commonTables().get(name.text()), alias);
        }
        Schema schema = environment.binding().schema();
        List<Field> fields = schema.fields(name.text()).orElseThrow(() -> noSuchRelation(name, ""));
        var scan =
                new Relation.Scan(name.text(), fields.stream().map(Field::type).toList());
        List<String> names = fields.stream().map(Field::name).toList();
        List<Integer> key =
                schema.table(name.text()).map(TableDefinition::primaryKey).orElse(List.of());
        Optional<String> unaliased = table.alias().isEmpty() ? Optional.of(name.text()) : Optional.empty();
        return aliased(new BoundQuery(name.offset(), scan, names), alias, unaliased, key, names);
    }

    private boolean isCommonTable(From.Table table) {
        return !table.qualified()
                && environment.commonTables().containsKey(table.name().text());
    }

    /** A function that returns no set gives one row. */
    private static FromClause function(From.Invoked invoked, Environment lateral) {
        Expr.Invocation call = invoked.call();
        var scope = new SelectScope(lateral, FromClause.NONE);
        var terms = new TermBinder(scope);
        if (RecordFunction.named(call.name()).isPresent() == invoked.types().isEmpty()) {
            throw SourceError.syntax(
                    call.offset(),
                    call.name() + "() " + (invoked.types().isEmpty() ? "needs a" : "takes no")
                            + " column definition list, such as AS t (id INT, name TEXT)");
        }
        Optional<SetFunction> function = SetFunction.named(call.name()).filter(_ -> call.isPlain());
        SetFunction.Rows rows = function.map(known -> known.bind(
                        call,
                        call.arguments().stream()
                                .map(term -> terms.bind(term, Clause.FROM))
                                .toList(),
                        lateral.binding()))
                .or(() -> records(invoked, terms, lateral.binding()))
                .orElseGet(() -> {
                    Expression value = terms.settled(call, Clause.FROM);
                    return new SetFunction.Rows(Expression.ONE, _ -> List.of(value));
                });
        var pipeline = new Pipeline(scope);
        Expression number = scope.defer(new Deferred.Numbered(rows.count()), call.offset());
        pipeline.expand(List.of(number));
        var columns = new ArrayList<>(rows.columns().apply(number));
        From.Alias alias = invoked.alias().orElse(new From.Alias(new Name(call.offset(), call.name()), List.of()));
        boolean scalar = columns.size() == 1 && invoked.types().isEmpty();
        var names = new ArrayList<>(function.map(SetFunction::columnNames)
                .filter(own -> !own.isEmpty())
                .orElse(Collections.nCopies(
                        columns.size(), scalar ? alias.name().text() : call.name())));
        if (invoked.numbered()) {
            columns.add(number);
            names.add("ordinality");
        }
        FromClause result = aliased(new BoundQuery(call.offset(), pipeline.project(columns), names), alias);
        return scalar && !invoked.numbered()
                ? new FromClause(
                        result.relation(),
                        Namespace.ofScalar(alias.name(), result.names().columns()))
                : result;
    }

    private static Optional<SetFunction.Rows> records(From.Invoked invoked, TermBinder terms, Binding binding) {
        Expr.Invocation call = invoked.call();
        return RecordFunction.named(call.name()).filter(_ -> call.isPlain()).map(function -> {
            if (invoked.numbered()) {
                throw SourceError.syntax(call.offset(), "WITH ORDINALITY cannot be used with a column definition list");
            }
            List<Name> names = invoked.alias().orElseThrow().columns();
            List<Field> fields = IntStream.range(0, names.size())
                    .mapToObj(index -> new Field(
                            names.get(index).text(), Types.named(invoked.types().get(index))))
                    .toList();
            List<Expression> arguments = call.arguments().stream()
                    .map(term -> terms.bind(term, Clause.FROM))
                    .toList();
            SetFunction.Rows rows =
                    SourceError.at(call.offset(), () -> function.rows(binding.typing(), arguments, fields));
            return new SetFunction.Rows(binding.typed(call.offset(), rows::count), rows.columns());
        });
    }

    private static FromClause aliased(BoundQuery query, From.Alias alias) {
        return aliased(
                query,
                alias,
                Optional.empty(),
                List.of(),
                query.renamed(alias.columns()).names());
    }

    private static FromClause aliased(
            BoundQuery query, From.Alias alias, Optional<String> table, List<Integer> key, List<String> rowNames) {
        List<Expression> columns = Relations.columns(query.relation());
        List<Entry> entries = Namespace.entries(query.renamed(alias.columns()).names(), columns);
        return new FromClause(
                query.relation(),
                Namespace.of(
                        alias.name(),
                        table,
                        entries,
                        key.stream().map(columns::get).toList(),
                        rowNames),
                query.ordered());
    }
}
