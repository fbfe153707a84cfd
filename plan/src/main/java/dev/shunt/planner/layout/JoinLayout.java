package dev.shunt.planner.layout;

import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.LayoutSearch.IndexChoice;
import dev.shunt.planner.layout.LayoutSearch.JoinChoice;
import dev.shunt.planner.wiring.Port;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Lays out a blueprint's joins and their indexes, as {@link LayoutSearch} advises. */
final class JoinLayout {
    private final Blueprint blueprint;
    private final Hindsight hindsight;
    private final SharedDesigns shared;
    private final Set<String> seeking = new HashSet<>();
    private final Map<Identity, JoinOrder> orders;

    /** {@code orders} is a cache, which attempts at one blueprint share. */
    JoinLayout(Blueprint blueprint, Hindsight hindsight, Map<Identity, JoinOrder> orders) {
        this.orders = orders;
        this.hindsight = hindsight;
        this.blueprint = blueprint;
        this.shared = new SharedDesigns(hindsight.allowsSpareLookups());
    }

    /** A join that covers the rows. {@code columns} are those that are known to be read. */
    JoinDesign join(Rows rows, List<Term> columns) {
        JoinChoice choice = search().join(rows, columns);
        if (choice.split().join().seeks()) {
            seeking.add(blueprint.currentView());
        }
        return switch (choice) {
            case JoinChoice.Shared(double _, JoinDesign join) -> join;
            case JoinChoice.Own(double _, Split split) -> {
                List<Optional<IndexDesign>> indexes = indexes(split.join(), columns);
                var join = new JoinDesign(rows, split, indexes, split.join().taps(blueprint, indexes));
                shared.add(join, order(rows).multiplies());
                yield join;
            }
        };
    }

    /**
     * The rows, or the same without a lookup that is new and gives none of the columns. An accumulator that does not use
     * the lookup is then fed as before, and can stay as it is.
     */
    Rows asBefore(Rows rows, List<Term> columns) {
        if (blueprint.liveIndexes().change() == ViewChange.NONE || !isBinary(rows)) {
            return rows;
        }
        List<Instance> needed = rows.supplying(columns).instances();
        return order(rows)
                .freeLookups()
                .filter(lookup -> !needed.contains(lookup)
                        && !blueprint
                                .liveIndexes()
                                .wasJoined(order(rows).endingWith(lookup).join().likeness(Port.RIGHT)))
                .map(rows::withoutLookup)
                .filter(fewer -> isBinary(fewer) && isAsBefore(fewer, columns))
                .findFirst()
                .orElse(rows);
    }

    private boolean isAsBefore(Rows rows, List<Term> columns) {
        return blueprint
                        .liveIndexes()
                        .costOfDeparting(search().join(rows, columns).split().join())
                == 0;
    }

    /** Whether a join on a range has been laid out for the view. */
    boolean seeksFor(String view) {
        return seeking.contains(view);
    }

    /** For a join that is not shared, though its indexes may be. */
    List<Tap> taps(BinaryJoin join, List<Term> columns) {
        return join.taps(blueprint, indexes(join, columns));
    }

    /** An index that covers the request. */
    IndexDesign index(IndexRequest request) {
        return index(request, _ -> true);
    }

    /** One whose rows also suit, as those that are requested do. */
    IndexDesign index(IndexRequest request, Predicate<Rows> suits) {
        IndexDesign index = switch (search().chooseIndex(request)) {
            case IndexChoice.Shared(double _, IndexDesign found) when suits.test(found.rows()) -> found;
            case IndexChoice.Own(double _, Rows rows) when suits.test(rows) -> create(request.of(rows));
            case IndexChoice _ ->
                shared.indexesCovering(request).stream()
                        .filter(found -> suits.test(found.rows()))
                        .findFirst()
                        .orElseGet(() -> create(request));
        };
        request.columnsWithin(index.rows()).forEach(column -> index.store().read(column, blueprint.currentView()));
        return index;
    }

    /** The indexes that came too late to spare the building of another, and that hindsight does not know of yet. */
    List<IndexedRows> lateIndexes() {
        LiveIndexes live = blueprint.liveIndexes();
        return shared
                .widerThanAnother(
                        index -> live.price(index.indexed().orElseThrow(), index.columnIds()) != LiveIndexes.Price.LIVE)
                .stream()
                .filter(index -> !hindsight.laterIndexes().contains(index))
                .toList();
    }

    private List<Optional<IndexDesign>> indexes(BinaryJoin join, List<Term> columns) {
        return List.of(
                join.request(Port.LEFT, columns).map(this::index),
                join.request(Port.RIGHT, columns).map(this::index));
    }

    /** It offers every lookup that its input has, which costs nothing until a column is read, so that more can share it. */
    private IndexDesign create(IndexRequest request) {
        Rows rows = request.rows();
        Optional<JoinDesign> input =
                isBinary(rows) ? Optional.of(join(rows, request.keyAndColumns())) : Optional.empty();
        List<Tap> taps =
                input.map(join -> join.tapsFor(rows)).orElseGet(() -> blueprint.taps(rows, request.keyAndColumns()));
        Rows offered = input.map(join -> rows.withLookupsOf(join.rows())).orElse(rows);
        var index = new IndexDesign(offered, blueprint.addIndex(request.of(offered), taps), input);
        shared.add(index);
        return index;
    }

    private LayoutSearch search() {
        return new LayoutSearch(
                shared, hindsight, blueprint.liveIndexes(), blueprint.liveOrders(), this::order, this::isBinary);
    }

    private boolean isBinary(Rows rows) {
        return JoinOrder.isJoin(rows) && blueprint.snowflake(rows).isEmpty();
    }

    JoinOrder order(Rows rows) {
        return orders.computeIfAbsent(rows.id(), _ -> new JoinOrder(rows, blueprint));
    }
}
