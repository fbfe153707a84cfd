package dev.shunt.planner.layout;

import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.LiveIndexes.Price;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Finds the way to read some rows that builds the least, given what is laid out already and what is live. It changes
 * nothing. Every candidate gives the same rows, so the search decides only cost.
 *
 * <p>A cost is the rows to be indexed, as a share of the rows that are asked for. Of equal costs the first wins, and
 * sharing is tried first: so a reader moves to an index that is being built anyway, and its old one can be freed.
 */
final class LayoutSearch {
    sealed interface JoinChoice {
        double cost();

        Split split();

        record Shared(double cost, JoinDesign join) implements JoinChoice {
            @Override
            public Split split() {
                return join.split();
            }
        }

        record Own(double cost, Split split) implements JoinChoice {}
    }

    sealed interface IndexChoice {
        double cost();

        record Shared(double cost, IndexDesign index) implements IndexChoice {}

        /** {@code rows} are those requested, or have fewer conditions. */
        record Own(double cost, Rows rows) implements IndexChoice {}
    }

    private final SharedDesigns shared;
    private final Hindsight hindsight;
    private final LiveIndexes live;
    private final LiveOrders liveOrders;
    private final Function<Rows, JoinOrder> orders;
    private final Predicate<Rows> needsIndexes;
    /** So that the parts which candidates have in common are searched once. */
    private final Map<Identity, Double> joinCosts = new HashMap<>();

    LayoutSearch(
            SharedDesigns shared,
            Hindsight hindsight,
            LiveIndexes live,
            LiveOrders liveOrders,
            Function<Rows, JoinOrder> orders,
            Predicate<Rows> needsIndexes) {
        this.needsIndexes = needsIndexes;
        this.shared = shared;
        this.hindsight = hindsight;
        this.live = live;
        this.liveOrders = liveOrders;
        this.orders = orders;
    }

    /**
     * After a new formula above, no join is like a live one by its hashes, and costs then say nothing. So the join is shared if it can
     * be, as it was when the view was first laid out, or else it keeps the live order.
     */
    JoinChoice join(Rows rows, List<Term> columns) {
        Optional<JoinChoice> shares = shared.joinsCovering(rows).stream()
                .<JoinChoice>map(join -> new JoinChoice.Shared(0, join))
                .findFirst();
        Optional<Split> asLive = shares.isPresent() && live.change() == ViewChange.NONE
                ? Optional.empty()
                : liveOrders.lastJoinOf(orders.apply(rows));
        if (asLive.filter(
                        split -> live.costOfDeparting(split.join()) > 0 || (shares.isEmpty() && isLive(split, columns)))
                .isPresent()) {
            return shares.orElseGet(() -> new JoinChoice.Own(0, asLive.get()));
        }
        JoinChoice best = cheapest(rows, columns);
        return asLive.isPresent() || live.costOfDeparting(best.split().join()) == 0 ? best : shares.orElse(best);
    }

    /** No search could find a cheaper one. */
    private boolean isLive(Split split, List<Term> columns) {
        return live.change() == ViewChange.NONE && cost(split, columns, this::costUnlessNew) == 0;
    }

    /** What is live may have been laid out for another graph, in an order that nothing would now suggest. */
    private JoinChoice cheapest(Rows rows, List<Term> columns) {
        JoinChoice best = sharedOrSuggested(rows, columns);
        if (best.cost() > 0) {
            best = better(
                    best,
                    orders.apply(rows).lastLookups(),
                    columns,
                    request -> index(request).cost());
        }
        if (best.cost() > 0 && live.precedent().hasIndexes()) {
            best = better(
                    best,
                    orders.apply(rows).otherSplits().stream()
                            .filter(this::mayNeedNoNewIndex)
                            .toList(),
                    columns,
                    this::costUnlessNew);
        }
        return best;
    }

    private boolean mayNeedNoNewIndex(Split split) {
        return Stream.of(Port.LEFT, Port.RIGHT)
                .flatMap(side -> split.join().indexedAtMost(side).stream())
                .allMatch(rows -> shared.hasIndexLike(rows)
                        || !live.precedent().indexesLike(rows).isEmpty());
    }

    private JoinChoice better(
            JoinChoice choice, List<Split> others, List<Term> columns, ToDoubleFunction<IndexRequest> costOfIndex) {
        JoinChoice best = choice;
        for (Split split : others) {
            double cost = cost(split, columns, costOfIndex);
            if (cost < best.cost()) {
                best = new JoinChoice.Own(cost, split);
            }
        }
        return best;
    }

    /** Its cost may be left out, where there is nothing to weigh it against. */
    IndexChoice chooseIndex(IndexRequest request) {
        return shared.indexesCovering(request).isEmpty() ? index(request, price -> price.share) : index(request);
    }

    private IndexChoice index(IndexRequest request) {
        return index(request, price -> price.share + costOfJoining(request));
    }

    private JoinChoice sharedOrSuggested(Rows rows, List<Term> columns) {
        var choices = new ArrayList<JoinChoice>();
        for (JoinDesign join : shared.joinsCovering(rows)) {
            if (wouldLoseItsSeek(rows, join)) {
                continue;
            }
            List<Term> read = Lists.concatenate(columns, rows.conditionsBeyond(join.rows()));
            choices.add(new JoinChoice.Shared(
                    costOfWidening(join, read)
                            + live.costOfDeparting(join.split().join()),
                    join));
            if (choices.getLast().cost() == 0) {
                return choices.getLast();
            }
        }
        for (List<Set<Instance>> parts : Stream.of(shared.partsOf(rows), List.<Set<Instance>>of())
                .distinct()
                .toList()) {
            Split split = orders.apply(rows).lastJoin(parts);
            choices.add(new JoinChoice.Own(
                    cost(split, columns, request -> index(request).cost()), split));
            if (choices.getLast().cost() == 0) {
                return choices.getLast();
            }
        }
        return Collections.min(choices, Comparator.comparingDouble(JoinChoice::cost));
    }

    /** A join on a range, tested after a join that lacks the range, would be a product. */
    private boolean wouldLoseItsSeek(Rows rows, JoinDesign wider) {
        return rows.conditionsBeyond(wider.rows()).stream().anyMatch(JoinSpans::isBound)
                && !wider.split().join().seeks()
                && orders.apply(rows).lastJoin(List.of()).join().seeks();
    }

    private IndexChoice index(IndexRequest request, ToDoubleFunction<Price> costUnlessLive) {
        var choices = new ArrayList<IndexChoice>();
        // An index of failing rows is empty. A wider one would be read, for nothing, at each write to the other side.
        boolean isOfFailures = FailingSides.isOne(request.rows());
        for (IndexDesign index : shared.indexesCovering(request)) {
            if (isOfFailures && !FailingSides.isOne(index.rows())) {
                continue;
            }
            choices.add(new IndexChoice.Shared(costOfWidening(index, request.columnsWithin(index.rows())), index));
            if (choices.getLast().cost() == 0) {
                return choices.getLast();
            }
        }
        Price price = live.price(request.indexed(), LiveIndexes.ids(request.columns()));
        if (price == Price.LIVE) {
            choices.add(new IndexChoice.Own(0, request.rows()));
        } else if (isOfFailures) {
            choices.add(new IndexChoice.Own(costUnlessLive.applyAsDouble(price), request.rows()));
        } else {
            double cost = costUnlessLive.applyAsDouble(price);
            choices.add(live.widerThan(request)
                    .map(wider -> new IndexChoice.Own(0, wider))
                    .orElseGet(() -> new IndexChoice.Own(
                            cost,
                            hindsight
                                    .widerThan(request)
                                    .filter(wider -> live.price(request, wider).compareTo(price) <= 0)
                                    .findFirst()
                                    .orElse(request.rows()))));
        }
        return Collections.min(choices, Comparator.comparingDouble(IndexChoice::cost));
    }

    /** Any order of joins is right, but only one that was chosen before is known not to be huge. */
    private double costUnlessNew(IndexRequest request) {
        return index(
                        request,
                        price -> price == Price.NEW ? Double.POSITIVE_INFINITY : price.share + costOfJoining(request))
                .cost();
    }

    private double cost(Split split, List<Term> columns, ToDoubleFunction<IndexRequest> costOfIndex) {
        double cost = live.costOfDeparting(split.join());
        for (int side = Port.LEFT; side <= Port.RIGHT && Double.isFinite(cost); side++) {
            Optional<IndexRequest> request = split.join().request(side, columns);
            cost += request.isEmpty() ? 0 : split.share(side) * costOfIndex.applyAsDouble(request.get());
        }
        return cost;
    }

    private double costOfJoining(IndexRequest request) {
        if (!needsIndexes.test(request.rows())) {
            return 0;
        }
        Double cost = joinCosts.get(request.rows().id());
        if (cost == null) {
            cost = sharedOrSuggested(request.rows(), request.keyAndColumns()).cost();
            joinCosts.put(request.rows().id(), cost);
        }
        return cost;
    }

    private double costOfWidening(JoinDesign join, List<Term> columns) {
        if (!live.precedent().hasIndexes()) {
            return 0;
        }
        double cost = 0;
        for (int side = Port.LEFT; side <= Port.RIGHT; side++) {
            Optional<IndexDesign> index = join.indexes().get(side);
            if (index.isPresent()) {
                List<Term> read =
                        join.split().join().request(side, columns).orElseThrow().columns();
                cost += join.split().share(side) * costOfWidening(index.get(), read);
            }
        }
        return cost;
    }

    /** More columns are free in an index that has to be built anyway, but for what they need further up. */
    private double costOfWidening(IndexDesign index, List<Term> columns) {
        List<Identity> held = index.store().columnIds();
        List<Term> missing =
                columns.stream().filter(column -> !held.contains(column.id())).toList();
        if (missing.isEmpty()) {
            return 0;
        }
        IndexedRows rows = index.store().indexed().orElseThrow();
        Price price = live.price(rows, Lists.concatenate(held, LiveIndexes.ids(missing)));
        double upstream = price == Price.NEW && index.input().isPresent()
                ? costOfWidening(index.input().get(), missing)
                : 0;
        return price.share - live.price(rows, held).share + upstream;
    }
}
