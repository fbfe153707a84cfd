package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Grouping;
import dev.shunt.differential.model.Select.Item;
import java.util.List;
import java.util.Optional;

/** Edits that do change rows, most of which the planner should manage with less than a rebuild. */
public enum RuleEdit implements Edit {
    ADD_AGGREGATE,
    REDEFINE_AGGREGATE,
    ADD_COLUMN,
    ADD_JOINED_COLUMN,
    REDEFINE_COLUMN,
    DROP_COLUMN,
    COARSEN_GROUPING,
    COARSEN_AND_REFILTER,
    REFINE_GROUPING,
    NARROW_FILTER,
    WIDEN_FILTER,
    NARROW_PART,
    MOVE_THRESHOLD,
    CHANGE_HAVING,
    ADD_FAILURE,
    REFILTER_FAILING_VIEW,
    ADD_BRANCH,
    DROP_BRANCH,
    ADD_VIEW,
    ADD_ROLLUP_VIEW,
    ADD_VIEW_OF_SOME_GROUPS,
    COPY_VIEW,
    DROP_VIEW,
    REPLACE_QUERY;

    @Override
    public Optional<Schema> applyAt(Site site) {
        QueryGenerator generator = site.generator();
        Schema schema = site.schema();
        return switch (this) {
            case ADD_AGGREGATE -> site.grouped().map(it -> site.with(withNewItem(it, generator)));
            case REDEFINE_AGGREGATE ->
                redefine(site, site.plain().filter(_ -> site.grouped().isPresent()));
            case ADD_COLUMN -> site.select().map(it -> site.with(withNewItem(it, generator)));
            case ADD_JOINED_COLUMN ->
                site.plain().flatMap(it -> joinColumn(it, site)).map(site::with);
            case REDEFINE_COLUMN -> redefine(site, site.plain());
            case DROP_COLUMN -> site.plain().filter(it -> it.items().size() > 1).map(it -> dropColumn(it, site));
            case COARSEN_GROUPING ->
                site.grouped().flatMap(it -> coarsen(it, site.dice())).map(site::with);
            case COARSEN_AND_REFILTER ->
                site.grouped()
                        .flatMap(it -> coarsen(it, site.dice()))
                        .map(it -> it.where().isEmpty() || site.dice().percent(50)
                                ? site.with(narrow(it, site))
                                : widen(it, site));
            case REFINE_GROUPING -> site.grouped().map(it -> site.with(refine(it, site)));
            case NARROW_FILTER -> site.select().map(it -> site.with(narrow(it, site)));
            case NARROW_PART -> narrowPart(site).map(site::with);
            case MOVE_THRESHOLD ->
                site.rewriting(
                        "(?<=[<>=] )\\d(?=\\))", String.valueOf(site.dice().between(0, 4)));
            case WIDEN_FILTER ->
                site.select().filter(it -> !it.where().isEmpty()).map(it -> widen(it, site));
            case CHANGE_HAVING -> site.grouped().map(it -> site.with(changeHaving(it, site)));
            case ADD_FAILURE ->
                site.plain()
                        .flatMap(it -> Failures.addTo(it, site.dice(), schema))
                        .map(site::withFailing);
            case REFILTER_FAILING_VIEW -> refilterFailing(site);
            case COPY_VIEW -> Optional.of(schema.withCopyOf(site.view(), site.dice()));
            case ADD_BRANCH -> addBranch(site);
            case DROP_BRANCH -> site.combined().map(it -> site.with(site.dice().oneOf(it.left(), it.right())));
            case ADD_VIEW -> Optional.of(schema.inserting(site.position(), generator.view()));
            case ADD_ROLLUP_VIEW ->
                site.grouped()
                        .flatMap(it -> coarsen(it, site.dice()))
                        .map(it -> schema.inserting(
                                site.position(), new View(site.dice().name("view"), it, false, 7)));
            case ADD_VIEW_OF_SOME_GROUPS ->
                site.grouped()
                        .flatMap(it -> someGroups(it, site.dice()))
                        .map(it -> schema.inserting(
                                site.position(), new View(site.dice().name("view"), it, false, 7)));
            case DROP_VIEW ->
                Optional.of(new Schema(schema.tables(), Lists.minus(schema.views(), site.view())))
                        .filter(it -> it.views().stream()
                                .noneMatch(view -> view.reads(site.view().name())));
            case REPLACE_QUERY -> Optional.of(replaceQuery(site, generator));
        };
    }

    private static Select withNewItem(Select select, QueryGenerator generator) {
        return select.withItems(Lists.plus(select.items(), generator.newItem(select)));
    }

    private static Optional<Schema> redefine(Site site, Optional<Select> select) {
        return site.withItem(
                select,
                item -> new Item(
                        site.generator().outputs(select.orElseThrow()).expression(Domain.of(item.name())),
                        item.name()));
    }

    private static Schema dropColumn(Select select, Site site) {
        return site.with(
                select.withItems(Lists.minus(select.items(), site.dice().pick(select.items()))));
    }

    /** Looks a column up in a table, by its whole key. */
    private static Optional<Select> joinColumn(Select select, Site site) {
        Table table = site.dice().pick(site.schema().tables());
        String alias = site.dice().name("r");
        Scope rows = site.generator().rows(select);
        List<String> on = table.key().stream()
                .flatMap(key ->
                        rows.column(Domain.of(key)).map(own -> "(%s = %s.%s)".formatted(own, alias, key)).stream())
                .toList();
        if (on.size() < table.keyWidth()) {
            return Optional.empty();
        }
        String column = alias + "." + site.dice().pick(table.columnNames());
        Source source = Source.named(table.name(), alias).joined(site.dice().oneOf("LEFT JOIN", Source.INNER), on);
        return Optional.of(withColumn(select.withFrom(Lists.plus(select.from(), source)), column, site.dice()));
    }

    private static Select refine(Select select, Site site) {
        return withColumn(select, site.dice().pick(select.references(site.schema())), site.dice());
    }

    private static Select withColumn(Select select, String column, Dice dice) {
        Select wider = select.withItems(Lists.plus(
                select.items(), new Item(column, Domain.of(column).merged().newColumn(dice))));
        return select.grouping()
                .map(old -> wider.withGrouping(Lists.plus(old.keys(), column), old.having()))
                .orElse(wider);
    }

    private static Optional<Select> someGroups(Select select, Dice dice) {
        return dice.any(select.grouping().orElseThrow().keys().stream())
                .map(key -> "(%s %s %s)"
                        .formatted(
                                key,
                                dice.oneOf("<", ">=", "<>"),
                                Scope.domainOfKey(key).literal(dice)))
                .map(test -> select.withWhere(Lists.plus(select.where(), test)));
    }

    /** Drops a key, or keeps less of it. */
    private static Optional<Select> coarsen(Select select, Dice dice) {
        Grouping grouping = select.grouping().orElseThrow();
        return dice.any(grouping.keys().stream())
                .map(key -> {
                    Select fewer = select.withGrouping(Lists.minus(grouping.keys(), key), grouping.having());
                    String coarser = Scope.coarser(key, dice);
                    if (coarser.equals(key) || dice.percent(40)) {
                        return fewer.withItems(select.items().stream()
                                .filter(item -> !item.sql().equals(key))
                                .toList());
                    }
                    return fewer.withGrouping(Lists.plus(Lists.minus(grouping.keys(), key), coarser), grouping.having())
                            .withItems(select.items().stream()
                                    .map(item -> item.sql().equals(key) ? new Item(coarser, item.name()) : item)
                                    .toList());
                })
                .filter(it -> !it.items().isEmpty());
    }

    private static Schema widen(Select select, Site site) {
        String old = site.dice().pick(select.where());
        List<String> rest = Lists.minus(select.where(), old);
        String wider = "(%s OR %s)".formatted(old, site.generator().rows(select).predicate());
        return site.with(select.withWhere(site.dice().oneOf(rest, Lists.plus(rest, wider))));
    }

    private static Optional<Schema> refilterFailing(Site site) {
        if (!site.view().mayFail()
                || !(site.view().query() instanceof Select select)
                || !Failures.mayBeRefiltered(select)) {
            return Optional.empty();
        }
        String predicate = site.generator().rows(select).predicate();
        return Optional.of(site.with(
                select.withWhere(site.dice().oneOf(List.of(), Lists.plus(select.where(), predicate)))));
    }

    private static Select changeHaving(Select select, Site site) {
        Grouping old = select.grouping().orElseThrow();
        String predicate = site.generator().outputs(select).aggregatePredicate();
        return select.withGrouping(
                old.keys(), site.dice().oneOf(List.of(), List.of(predicate), Lists.plus(old.having(), predicate)));
    }

    private static Optional<Schema> addBranch(Site site) {
        QueryGenerator generator = site.generator();
        Query branch = generator.selectGiving(site.view().query().columns(site.schema()));
        String operator = site.mayMerge() && site.dice().percent(30) ? "UNION" : "UNION ALL";
        return site.plain()
                .<Query>map(it -> it)
                .or(site::combined)
                .filter(_ -> generator.size() <= 2 * site.view().size())
                .map(it -> site.with(new Query.Combined(it, operator, branch)));
    }

    private static Schema replaceQuery(Site site, QueryGenerator generator) {
        View old = site.view();
        Query query = generator.selectGiving(old.query().columns(site.schema()));
        return generator.size() > 2 * old.size()
                ? site.schema()
                : site.schema().replacing(site.position(), new View(old.name(), query, false, old.size()));
    }

    private static Select narrow(Select select, Site site) {
        return select.withWhere(Lists.plus(select.where(), site.generator().wherePredicate(select)));
    }

    /** Narrows the first branch of a set operation, or the first subquery in FROM. */
    private static Optional<Query> narrowPart(Site site) {
        if (site.view().mayFail()) {
            return Optional.empty();
        }
        if (site.view().query() instanceof Query.Combined(Select left, String operator, Query right)) {
            return Optional.of(new Query.Combined(narrow(left, site), operator, right));
        }
        return site.select().flatMap(select -> {
            Source first = select.from().getFirst();
            return first.subquery()
                    .filter(Select.class::isInstance)
                    .map(inner -> first.reading(first.name(), Optional.of(narrow((Select) inner, site))))
                    .map(narrowed -> select.withFrom(Lists.replaced(select.from(), 0, narrowed)));
        });
    }
}
