package dev.shunt.rehearsal;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.GraphVersion;
import dev.shunt.rehearsal.TestedValues.StoredColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Many more rows for one table, so that some groups pass a test such as {@code count(*) > 1000}. Only one table gets them, as
 * two would multiply in a join.
 *
 * @param sizes of its groups, each just beyond a number that a total or a rank is compared with
 * @param alike the columns in which the rows of a group must agree, to stay together
 */
record Crowd(StoreId table, List<Integer> sizes, Set<StoredColumn> alike) {
    /** A rehearsal reads no table or view of over 20,000 rows. */
    private static final int MOST_ROWS = 16_000;

    /** Each store and view may get every row, and all are held together on the coordinator's heap. */
    private static final int MOST_VALUES = 500_000;

    private static final int MOST_GROUPS = 4;

    /** The usual rows make groups of up to this many. */
    private static final int FEW_ROWS = 3;

    /** Those worth trying; none if the rehearsed part waits for no large group. */
    static List<Crowd> of(Excerpt excerpt, GraphVersion live, GraphVersion next) {
        var stores = excerpt.after().storesById();
        var origins = new TestedValues(excerpt.after());
        Set<StoredColumn> alike = joinKeys(excerpt, origins);
        var bounds = new TreeMap<StoreId, SortedSet<Integer>>(Comparator.comparingInt(StoreId::number));
        TestedValues.ofTotals(excerpt, live, next).forEach((total, tests) -> {
            List<Integer> own = boundsIn(tests);
            if (!own.isEmpty()) {
                Stream.ofNullable(stores.get(total.store()))
                        .forEach(store -> alike.addAll(
                                origins.ofKey(store, store.keyColumns().size())));
                excerpt.upstreamOf(total.store()).stream()
                        .filter(store -> stores.get(store) instanceof Store.Table)
                        .forEach(table -> bounds.computeIfAbsent(table, _ -> new TreeSet<>())
                                .addAll(own));
            }
        });
        int room = Math.min(MOST_ROWS, MOST_VALUES / Math.max(1, excerpt.width()));
        return bounds.entrySet().stream()
                .map(table -> new Crowd(table.getKey(), sizesFor(table.getValue(), room), alike))
                .filter(crowd -> !crowd.sizes.isEmpty())
                .toList();
    }

    private static List<Integer> boundsIn(TestedValues.Tests tests) {
        return tests.constants().stream()
                .flatMap(constant -> constant.value() instanceof Number number ? Stream.of(number) : Stream.empty())
                .filter(number -> number.doubleValue() >= FEW_ROWS && number.doubleValue() < MOST_ROWS)
                .map(Number::intValue)
                .toList();
    }

    /** The largest first, as far as there is room. */
    private static List<Integer> sizesFor(SortedSet<Integer> bounds, int rows) {
        var sizes = new ArrayList<Integer>();
        int room = rows;
        for (int bound : bounds.reversed()) {
            if (bound < room && sizes.size() < MOST_GROUPS) {
                sizes.add(bound + 1);
                room -= bound + 1;
            }
        }
        return sizes;
    }

    private static Set<StoredColumn> joinKeys(Excerpt excerpt, TestedValues origins) {
        var stores = excerpt.after().storesById();
        var keys = new HashSet<StoredColumn>();
        for (Store store : excerpt.after().stores()) {
            if (store instanceof Store.Derived derived) {
                for (var input : derived.inputs()) {
                    if (input.flow().source() instanceof Source.LookedUp lookedUp) {
                        lookedUp.lookups()
                                .forEach(lookup ->
                                        lookup.key().forEach(part -> keys.addAll(origins.originsOf(part, lookedUp))));
                    }
                    if (input.flow().source() instanceof Source.Joined join) {
                        join.stores().forEach(side -> keys.addAll(origins.ofKey(stores.get(side), join.keyWidth())));
                    }
                }
            }
        }
        return keys;
    }
}
