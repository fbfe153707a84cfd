package dev.shunt.differential.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Edits that change no view's rows. */
public enum HarmlessEdit implements Edit {
    RENAME_ALIASES,
    REWORD_PREDICATES,
    COUNT_A_CONSTANT,
    REORDER_PREDICATES,
    REORDER_COLUMNS,
    REORDER_JOINS,
    REORDER_BRANCHES,
    RENAME_VIEW,
    EXCHANGE_VIEW_NAMES,
    RENAME_COLUMN,
    WRAP_IN_CTE,
    EXTRACT_VIEW,
    INLINE_VIEW,
    SPLIT_BY_PREDICATE;

    private static final String REFERENCE = "(r_\\d+\\.[a-z]+_\\d+)";

    @Override
    public Optional<Schema> applyAt(Site site) {
        Dice dice = site.dice();
        Schema schema = site.schema();
        String name = site.view().name();
        return switch (this) {
            case RENAME_ALIASES -> site.rewriting("\\br_(\\d{1,5})\\b", "r_0$1");
            case REWORD_PREDICATES -> reword(site);
            case COUNT_A_CONSTANT -> site.rewriting("COUNT\\(\\*\\)", "COUNT(1)");
            case REORDER_PREDICATES ->
                site.select().map(it -> site.with(it.withWhere(it.where().reversed())));
            case REORDER_COLUMNS -> site.plain().map(it -> site.with(it.withItems(dice.shuffled(it.items()))));
            case REORDER_JOINS ->
                site.plain().flatMap(it -> reorderJoins(it, dice)).map(site::with);
            case REORDER_BRANCHES ->
                site.combined()
                        .filter(it -> !it.operator().startsWith("EXCEPT"))
                        .map(it -> site.with(
                                new Query.Combined(/* left= */ it.right(), it.operator(), /* right= */ it.left())));
            case RENAME_VIEW -> Optional.of(schema.renaming(Map.of(name, dice.name("view"))));
            case EXCHANGE_VIEW_NAMES ->
                dice.any(schema.views().stream().map(View::name).filter(other -> !other.equals(name)))
                        .map(other -> schema.renaming(Map.of(name, other, other, name)));
            case RENAME_COLUMN ->
                dice.any(site.ownColumns().stream())
                        .map(column ->
                                schema.renaming(Map.of(column, Domain.of(column).newColumn(dice))));
            case WRAP_IN_CTE -> site.select().map(it -> site.with(wrap(it, site)));
            case EXTRACT_VIEW -> site.select().map(it -> extract(it, site));
            case INLINE_VIEW -> site.select().flatMap(it -> inline(it, site)).map(site::with);
            case SPLIT_BY_PREDICATE -> site.plain().map(it -> split(it, site));
        };
    }

    private static Optional<Schema> reword(Site site) {
        return switch (site.dice().between(0, 3)) {
            case 0 -> site.rewriting("\\(" + REFERENCE + " = " + REFERENCE + "\\)", "($2 = $1)");
            case 1 -> site.rewriting("\\(" + REFERENCE + " >= (\\d)\\)", "(NOT ($1 < $2))");
            case 2 -> site.rewriting("\\(" + REFERENCE + " IS NOT NULL\\)", "(NOT ($1 IS NULL))");
            default ->
                site.select()
                        .map(it -> site.with(it.withWhere(it.where().stream()
                                .map(predicate -> "(NOT (NOT " + predicate + "))")
                                .toList())));
        };
    }

    private static Optional<Select> reorderJoins(Select select, Dice dice) {
        List<Source> from = select.from();
        if (from.size() == 2 && from.getLast().join().matches("(LEFT|RIGHT) JOIN")) {
            String mirrored = from.getLast().join().equals("LEFT JOIN") ? "RIGHT JOIN" : "LEFT JOIN";
            return Optional.of(select.withFrom(List.of(
                    from.getLast().joined(Source.CROSS, List.of()),
                    from.getFirst().joined(mirrored, from.getLast().on()))));
        }
        if (from.size() == 1 || !from.stream().allMatch(Source::isInner)) {
            return Optional.empty();
        }
        var where = new ArrayList<>(select.where());
        from.forEach(source -> where.addAll(source.on()));
        return Optional.of(select.withWhere(where)
                .withFrom(dice.shuffled(from).stream()
                        .map(source -> source.joined(Source.COMMA, List.of()))
                        .toList()));
    }

    private static Select wrap(Select select, Site site) {
        Source source = Source.derived(select, site.dice().name("r"));
        return Select.passing(
                select.columns(site.schema()), source.reading(site.dice().name("cte"), source.subquery()));
    }

    private static Schema extract(Select select, Site site) {
        Source first = select.from().getFirst();
        return first.subquery()
                .map(subquery -> site.withViewAbove(
                        subquery,
                        view -> select.withFrom(
                                Lists.replaced(select.from(), 0, first.reading(view.name(), Optional.empty())))))
                .orElseGet(() ->
                        site.withViewAbove(select, view -> Select.passing(select.columns(site.schema()), view)));
    }

    private static Optional<Select> inline(Select select, Site site) {
        int index = site.dice().between(0, select.from().size() - 1);
        Source source = select.from().get(index);
        return site.schema().views().stream()
                .filter(view -> view.name().equals(source.name()) && !view.mayFail())
                .findFirst()
                .map(view -> select.withFrom(
                        Lists.replaced(select.from(), index, source.reading("", Optional.of(view.query())))));
    }

    /** The view becomes the union of the rows that pass a predicate and those that do not. */
    private static Schema split(Select select, Site site) {
        return site.withViewAbove(select, view -> {
            Select all = Select.passing(select.columns(site.schema()), view);
            List<String> references = all.items().stream().map(Select.Item::sql).toList();
            String predicate = Scope.of(site.dice(), references).predicate();
            return new Query.Combined(
                    all.withWhere(List.of(predicate)),
                    "UNION ALL",
                    all.withWhere(List.of("(" + predicate + " IS NOT TRUE)")));
        });
    }
}
