package dev.shunt.simulation.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one version of the graph holds, worked out from nothing each time.
 *
 * @param since for each feature that is on, the version that turned it on. What was written to an earlier table or
 *     column of the same name is gone
 */
public record Expected(Definition definition, Map<Feature, Long> since) {
    public static final Expected NOTHING = new Expected(Definition.PLAIN, Map.of());

    private static final int CUSTOMER = 0;
    private static final int AMOUNT = 1;
    private static final int WEIGHT = 2;

    public Expected followedBy(Definition next, long version) {
        var turnedOn = new TreeMap<Feature, Long>();
        next.features().forEach(feature -> turnedOn.put(feature, since.getOrDefault(feature, version)));
        return new Expected(next, turnedOn);
    }

    public List<List<Integer>> rows(String relation, Tables tables) {
        Collection<Put> orders = tables.of("orders").values();
        Stream<List<Integer>> rows = switch (relation) {
            case "customers", "counters" ->
                tables.of(relation).values().stream().map(row -> List.of(row.id(), row.value(0)));
            case "orders" -> orders.stream().map(this::order);
            case "notes" -> notes(tables).map(note -> List.of(note.id(), note.value(0)));
            case "by_customer" -> byCustomer(orders);
            case "by_region" -> byRegion(byCustomer(orders), tables.of("customers"));
            case "spread" -> totals(orders.stream(), this::spreadKey, _ -> 1);
            case "topics" -> totals(notes(tables), note -> List.of(note.value(0)), _ -> 1);
            case "loads" -> totals(orders.stream(), order -> List.of(order.value(CUSTOMER)), this::weight);
            default -> throw new IllegalArgumentException(relation + " should never be readable");
        };
        return rows.toList();
    }

    private List<Integer> order(Put order) {
        List<Integer> row = List.of(order.id(), order.value(CUSTOMER), order.value(AMOUNT), weight(order));
        return definition.has(Feature.WEIGHTS) ? row : row.subList(0, 3);
    }

    private int weight(Put order) {
        return order.version() >= since.getOrDefault(Feature.WEIGHTS, Long.MAX_VALUE)
                ? order.value(WEIGHT)
                : Definition.DEFAULT_WEIGHT;
    }

    private Stream<Put> notes(Tables tables) {
        return tables.of("notes").values().stream().filter(note -> note.version() >= since.get(Feature.NOTES));
    }

    private Stream<List<Integer>> byCustomer(Collection<Put> orders) {
        var amounts = new TreeMap<Integer, List<Integer>>();
        for (Put order : orders) {
            int buyer = definition.has(Feature.OTHER_KEY) ? order.value(AMOUNT) % 7 : order.value(CUSTOMER);
            if (order.value(AMOUNT) >= definition.floor()) {
                amounts.computeIfAbsent(buyer, _ -> new ArrayList<>()).add(order.value(AMOUNT));
            }
        }
        return amounts.entrySet().stream().map(group -> summary(group.getKey(), group.getValue()));
    }

    private List<Integer> summary(int buyer, List<Integer> amounts) {
        var row =
                new ArrayList<>(List.of(buyer, amounts.size(), amounts.stream().reduce(0, Integer::sum)));
        if (definition.has(Feature.LARGEST_AMOUNT)) {
            row.add(Collections.max(amounts));
        }
        if (definition.has(Feature.DOUBLED_COUNT)) {
            row.add(2 * amounts.size());
        }
        return row;
    }

    private static Stream<List<Integer>> byRegion(Stream<List<Integer>> byCustomer, Map<Integer, Put> customers) {
        return totals(
                byCustomer.filter(row -> customers.containsKey(row.getFirst())),
                row -> List.of(customers.get(row.getFirst()).value(0)),
                row -> row.get(2));
    }

    private List<Integer> spreadKey(Put order) {
        int band = order.value(AMOUNT) / 25;
        return definition.has(Feature.COARSE_SPREAD) ? List.of(band) : List.of(band, order.value(CUSTOMER));
    }

    private static <T> Stream<List<Integer>> totals(
            Stream<T> rows, Function<T, List<Integer>> key, ToIntFunction<T> amount) {
        return rows.collect(Collectors.groupingBy(key, Collectors.summingInt(amount))).entrySet().stream()
                .map(group -> Stream.concat(group.getKey().stream(), Stream.of(group.getValue()))
                        .toList());
    }
}
