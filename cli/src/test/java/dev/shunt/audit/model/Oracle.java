package dev.shunt.audit.model;

import static dev.shunt.audit.model.Answer.row;

import dev.shunt.audit.model.Change.PutAccount;
import dev.shunt.audit.model.Change.PutOrder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Holds the base tables, and computes any view from nothing with plain loops. */
public final class Oracle {
    private final Map<Long, PutOrder> orders = new HashMap<>();
    private final Map<Long, String> notes = new HashMap<>();
    private final Map<Long, PutAccount> accounts = new HashMap<>();
    private final Map<Integer, Long> counters = new HashMap<>();
    private final Map<Integer, LongSummaryStatistics> receipts = new HashMap<>();

    private record Placed(PutOrder order, String region, Integer tier) {}

    private record Cell(String region, int day, Integer tier) {}

    private record Region(String name, long orders, long cells) {}

    private static final class Group {
        private final LongSummaryStatistics amounts = new LongSummaryStatistics();
        private long orders;

        void add(PutOrder order) {
            orders++;
            if (order.amount() != null) {
                amounts.accept(order.amount());
            }
        }

        Long orNull(long aggregate) {
            return amounts.getCount() == 0 ? null : aggregate;
        }
    }

    public void commit(int lane, int seq, List<Change> changes) {
        receipts.computeIfAbsent(lane, _ -> new LongSummaryStatistics()).accept(seq);
        for (Change change : changes) {
            switch (change) {
                case PutOrder order -> put(order, null);
                case Change.CopyOrders copy -> copy.orders().forEach(order -> put(order, copy.note(order)));
                case Change.DeleteOrder(long id) -> orders.remove(id);
                case PutAccount account -> accounts.put(account.id(), account);
                case Change.DeleteAccount(long id) -> accounts.remove(id);
                case Change.CreateCounter(int id) -> counters.putIfAbsent(id, 0L);
                case Change.Increment(int id) -> counters.merge(id, 1L, Long::sum);
            }
        }
    }

    private void put(PutOrder order, String note) {
        orders.put(order.id(), order);
        notes.put(order.id(), note);
    }

    public Answer answer(Probe probe, Graph graph) {
        return Answer.of(rows(probe, graph).toList());
    }

    private Stream<String> rows(Probe probe, Graph graph) {
        return switch (probe) {
            case PROGRESS -> each(receipts, (lane, seqs) -> row(lane, seqs.getCount(), seqs.getSum()));
            case COUNTERS -> each(counters, (id, total) -> row(id, total));
            case ACCOUNTS -> each(accounts, (id, account) -> row(id, account.region(), account.tier()));
            case ORDERS ->
                each(
                        orders,
                        (id, it) -> row(
                                id, it.account(), it.day(), it.status(), it.quantity(), it.amount(), notes.get(id)));
            case KEPT -> kept(graph).map(order -> keptRow(order, graph));
            case BY_ACCOUNT -> byAccount(kept(graph));
            case BUSIEST_ACCOUNT -> byAccount(kept(graph).filter(order -> order.account() == Probe.BUSIEST));
            case PLACED ->
                placed(graph).map(it -> row(it.order.id(), it.region, it.tier, it.order.day(), it.order.amount()));
            case DAILY -> each(daily(graph), (cell, group) -> dailyRow(cell, group, graph));
            case REGIONAL -> regional(graph).map(region -> row(region.name, region.orders, region.cells));
            case LEADERS ->
                regional(graph)
                        .sorted(Comparator.comparingLong(Region::orders)
                                .reversed()
                                .thenComparing(Region::name, Comparator.nullsLast(Comparator.naturalOrder())))
                        .limit(3)
                        .map(region -> row(region.name, region.orders));
        };
    }

    private Stream<PutOrder> kept(Graph graph) {
        boolean narrow = graph.has(Edit.NARROWER_FILTER);
        return orders.values().stream()
                .filter(order -> !order.status().equals("void") && (!narrow || order.quantity() > 2));
    }

    private static String keptRow(PutOrder order, Graph graph) {
        String row = row(order.id(), order.account(), order.day(), order.quantity(), order.amount());
        return graph.has(Edit.COMPUTED_COLUMN) ? row(row, order.quantity() > 4 ? "t" : "f") : row;
    }

    private static Stream<String> byAccount(Stream<PutOrder> kept) {
        var groups = new HashMap<Long, Group>();
        kept.forEach(order ->
                groups.computeIfAbsent(order.account(), _ -> new Group()).add(order));
        return each(groups, (account, group) -> row(account, group.orders, group.orNull(group.amounts.getMin())));
    }

    private Stream<Placed> placed(Graph graph) {
        boolean outer = graph.has(Edit.OUTER_JOIN);
        int shift = graph.has(Edit.OTHER_JOIN_KEY) ? 1 : 0;
        return kept(graph).mapMulti((order, results) -> {
            PutAccount account = accounts.get(order.account() + shift);
            if (account != null) {
                results.accept(new Placed(order, account.region(), account.tier()));
            } else if (outer) {
                results.accept(new Placed(order, null, null));
            }
        });
    }

    private Map<Cell, Group> daily(Graph graph) {
        boolean coarse = graph.has(Edit.COARSER_GROUPING);
        var groups = new HashMap<Cell, Group>();
        placed(graph).forEach(it -> {
            var cell = new Cell(it.region, it.order.day(), coarse ? null : it.tier);
            groups.computeIfAbsent(cell, _ -> new Group()).add(it.order);
        });
        return groups;
    }

    private static String dailyRow(Cell cell, Group group, Graph graph) {
        String key =
                graph.has(Edit.COARSER_GROUPING) ? row(cell.region, cell.day) : row(cell.region, cell.day, cell.tier);
        String row = row(key, group.orders, group.orNull(group.amounts.getSum()));
        return graph.has(Edit.NEW_AGGREGATE) ? row(row, group.orNull(group.amounts.getMax())) : row;
    }

    private Stream<Region> regional(Graph graph) {
        var regions = new HashMap<String, LongSummaryStatistics>();
        daily(graph)
                .forEach((cell, group) -> regions.computeIfAbsent(cell.region, _ -> new LongSummaryStatistics())
                        .accept(group.orders));
        return each(regions, (name, cells) -> new Region(name, cells.getSum(), cells.getCount()));
    }

    private static <K, V, R> Stream<R> each(Map<K, V> map, BiFunction<K, V, R> function) {
        return map.entrySet().stream().map(entry -> function.apply(entry.getKey(), entry.getValue()));
    }
}
