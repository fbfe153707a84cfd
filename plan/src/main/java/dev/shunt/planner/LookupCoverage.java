package dev.shunt.planner;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Home;
import dev.shunt.planner.wiring.ForeignKey;
import dev.shunt.planner.wiring.Lookup;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.planner.wiring.Truth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Proves that lookups find all that they should. A copy that lacks a row looks like no match, and referrers that lack one leave
 * it stale, so the engine would notice neither. This goes by the finished dataflow alone.
 */
final class LookupCoverage {
    /** A key as it is computed from the rows of one store. */
    private record Key(StoreId host, List<Expression> parts) {}

    private final Map<StoreId, Store> stores;

    LookupCoverage(Map<StoreId, Store> stores) {
        this.stores = stores;
    }

    /** What is wrong with the source, in words that follow the name of its reader. */
    Optional<String> faultOf(Source.LookedUp source) {
        if ((stores.get(source.rows().store()) instanceof Store.Ranking root
                        && root.stack().isEmpty())
                || source.lookups().stream()
                        .anyMatch(lookup -> stores.get(lookup.side().store()) instanceof Store.Ranking)) {
            return Optional.of("has a ranking for a side");
        }
        // For each column so far, its value over its own store, and the side that it comes from.
        var values = new ArrayList<>(source.rows().columns());
        var sides = new ArrayList<>(Collections.nCopies(values.size(), 0));
        for (int side = 1; side <= source.lookups().size(); side++) {
            Source.Lookup lookup = source.lookups().get(side - 1);
            List<Integer> hosts = lookup.key().stream()
                    .flatMap(part -> Expressions.columns(part).stream().mapToObj(sides::get))
                    .distinct()
                    .toList();
            int host = hosts.isEmpty() ? 0 : hosts.getFirst();
            if (hosts.size() > 1
                    || (host > 0 && source.lookups().get(host - 1).referrers().isPresent())) {
                return Optional.of("looks up a key that no one store on its shard holds");
            }
            var key = new Key(
                    source.sides().get(host).store(),
                    lookup.key().stream()
                            .map(part -> overItsStore(part, values))
                            .toList());
            Optional<String> fault = faultOf(lookup, key);
            if (fault.isPresent()) {
                return fault;
            }
            values.addAll(lookup.side().columns());
            sides.addAll(Collections.nCopies(lookup.side().columns().size(), side));
        }
        return Optional.empty();
    }

    /**
     * While a column is being widened, one source passes it on to keys of both versions, which read it as VARCHAR(5) and as
     * VARCHAR(9), say. The values are the same, and each formula is computed by the type that it gives the column itself.
     */
    private static Expression overItsStore(Expression part, List<Expression> values) {
        return Expressions.replaceLeaves(part, leaf -> {
            if (!(leaf instanceof Expression.Column read)) {
                return leaf;
            }
            Expression value = values.get(read.index());
            return value instanceof Expression.Column stored
                    ? new Expression.Column(stored.index(), read.type())
                    : value;
        });
    }

    private Optional<String> faultOf(Source.Lookup lookup, Key key) {
        Store store = stores.get(lookup.side().store());
        if (lookup.referrers().isEmpty()) {
            return unless(
                    store.keyColumns().size() == key.parts.size()
                            && isSpreadBy(key.host, key.parts.subList(0, store.partitionWidth())),
                    "looks up a row that need not be on its shard");
        }
        return unless(
                        listsAll(stores.get(lookup.referrers().get()), key),
                        "has referrers that do not list all its rows")
                .or(() -> unless(copiesAll(store, key), "looks up a copy that does not have all it refers to"));
    }

    /**
     * While an index is built again with more columns, forks of its demand and referrers are fed from the narrower one. That the two have the
     * same rows does not show in a dataflow. The forks are held to the wider one in the dataflow that follows the swap.
     */
    private Key asFedTo(Store store, Key key, int keyAt) {
        return store.forkOf().isPresent()
                        && soleFlowInto(store).orElse(null) instanceof Flow flow
                        && flow.source() instanceof Source.Stored(StoreId fed)
                        && stores.get(store.forkOf().get()) instanceof Store origin
                        && soleFlowInto(origin).equals(Optional.of(flow))
                        && stores.get(key.host) instanceof Store.Index wider
                        && wider.forkOf().isEmpty()
                        && !fed.equals(key.host)
                        && stores.get(fed) instanceof Store.Index narrower
                        && Stores.sameShape(narrower, wider)
                        && flow.columns().size() >= keyAt + key.parts.size()
                ? new Key(fed, flow.columns().subList(keyAt, keyAt + key.parts.size()))
                : key;
    }

    private boolean listsAll(Store referrers, Key wanted) {
        Key key = asFedTo(referrers, wanted, 1);
        int width = 1 + key.parts.size();
        return isKeyedByHome(referrers, width)
                && soleFlowInto(referrers)
                        .filter(flow -> scansAll(flow, key, 1, 0)
                                && isSpreadBy(
                                        key.host,
                                        flow.columns()
                                                .subList(width, flow.columns().size())))
                        .isPresent();
    }

    /**
     * It must have a row for each of the demand's for which the key finds one, under the same home and key. Exclusions, which have
     * no columns, ask that row to fail one condition too.
     */
    private boolean copiesAll(Store copy, Key key) {
        int width = key.parts.size();
        if (!isKeyedByHome(copy, 1 + width)
                || !(soleFlowInto(copy).orElse(null)
                        instanceof Flow(Source.LookedUp source, var filter, var columns, var _))) {
            return false;
        }
        List<Expression> row =
                source.sides().stream().flatMap(side -> side.columns().stream()).toList();
        int ownWidth = source.rows().columns().size();
        List<Expression> above = Expressions.conjuncts(Expressions.and(List.of(source.filter(), filter)));
        var tests = new ArrayList<>(above);
        source.lookups()
                .forEach(lookup ->
                        tests.addAll(Expressions.conjuncts(lookup.side().filter())));
        if (columns.size() == 1 + width) {
            tests.stream()
                    .filter(test -> Truth.failedIn(test).isPresent())
                    .findFirst()
                    .ifPresent(tests::remove);
        }
        if (tests.size() != 1
                || !above.containsAll(tests)
                || !(tests.getFirst() instanceof Expression.Column(int found, var _))
                || found < ownWidth
                || !row.get(found).equals(Expression.TRUE)) {
            return false;
        }
        Source.Lookup target = source.lookups().stream()
                .flatMap(lookup -> lookup.side().columns().stream().map(_ -> lookup))
                .toList()
                .get(found - ownWidth);
        BiPredicate<Expression, Integer> isOfDemand =
                (read, column) -> read instanceof Expression.Column(int index, var _)
                        && index < ownWidth
                        && isColumn(row.get(index), column);
        return countsAll(stores.get(source.rows().store()), key)
                && source.rows().filter().equals(Expression.TRUE)
                && isOfDemand.test(columns.getFirst(), width)
                && IntStream.range(0, width)
                        .allMatch(i -> isOfDemand.test(columns.get(1 + i), i)
                                && isOfDemand.test(target.key().get(i), i));
    }

    private boolean countsAll(Store demand, Key wanted) {
        Key key = asFedTo(demand, wanted, 0);
        return demand instanceof Store.Groups groups
                && groups.keyWidth() == key.parts.size() + 1
                && soleFlowInto(demand)
                        .filter(flow -> scansAll(flow, key, 0, key.parts.size())
                                && flow.columns().getLast().equals(Expression.ONE))
                        .isPresent();
    }

    /** Whether the flow gives the key and the home, at these positions, for every row of the host whose key holds no NULL. */
    private boolean scansAll(Flow flow, Key key, int keyAt, int homeAt) {
        List<Expression> given = flow.columns().subList(keyAt, keyAt + key.parts.size());
        return flow.source().equals(new Source.Stored(key.host))
                && IntStream.range(0, given.size())
                        .allMatch(i -> given.get(i).equals(key.parts.get(i))
                                || (given.get(i) instanceof Expression.Column column
                                        && isColumn(key.parts.get(i), column.index())))
                && flow.filter().equals(ForeignKey.isWhole(given))
                && Home.keyOf(flow.columns().get(homeAt))
                        .filter(columns -> isSpreadBy(key.host, columns))
                        .isPresent();
    }

    private boolean isSpreadBy(StoreId id, List<Expression> values) {
        Store store = stores.get(id);
        return values.size() == store.partitionWidth()
                && IntStream.range(0, values.size())
                        .allMatch(i -> isColumn(
                                Lookup.unrounded(values.get(i)),
                                store.keyColumns().get(i)));
    }

    private static boolean isKeyedByHome(Store store, int width) {
        return store instanceof Store.Index index && index.keyWidth() == width && index.partitionWidth() == 1;
    }

    private static Optional<Flow> soleFlowInto(Store store) {
        return Optional.of(Upkeep.inputsOf(store))
                .filter(inputs -> inputs.size() == 1)
                .map(inputs -> inputs.getFirst().flow())
                .filter(flow -> flow.copies().equals(Expression.ONE));
    }

    private static boolean isColumn(Expression value, int position) {
        return value instanceof Expression.Column column && column.index() == position;
    }

    private static Optional<String> unless(boolean holds, String fault) {
        return holds ? Optional.empty() : Optional.of(fault);
    }
}
