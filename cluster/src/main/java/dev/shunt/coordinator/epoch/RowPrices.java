package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.RowPrice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Learns the seconds of work that a written row of each table costs. An epoch corrects the prices of all its tables by one factor, so
 * they are right for the present mix of tables, and each table's own price emerges as the mix varies.
 */
final class RowPrices {
    /** For rows of which nothing is known. About 5,000 of them fill the window. */
    private static final double UNKNOWN_SECONDS = 200e-6;

    /** After an epoch, its rows' prices are at most so many times what they cost in it. */
    private static final double MOST_MARGIN = 1.5;

    private static final double FALLING = 0.25;

    /** A price of zero could not rise again. */
    private static final double LEAST_SECONDS = 1e-9;

    /** No epoch shows what more than so many times its rows would cost. */
    private static final long MOST_GROWTH = 10;

    /** Even an epoch of one row may cost this much, so only a dearer epoch raises the prices. */
    static final double FIXED_SECONDS = 0.1;

    /** Fewer would not make an epoch much cheaper, so a price leaves room for this many unless the epochs are more than full: for one, if they are twice as long. */
    private static final long LEAST_ROWS = 1_000;

    private final long leastRows;
    private final Map<StoreId, RowPrice> prices = new LinkedHashMap<>();

    RowPrices(long mostEpochRows, List<RowPrice> known) {
        leastRows = Math.min(LEAST_ROWS, mostEpochRows);
        known.forEach(price -> prices.put(price.table(), price));
    }

    double secondsFor(Map<StoreId, Long> rows) {
        double seconds = 0;
        for (Map.Entry<StoreId, Long> table : rows.entrySet()) {
            RowPrice price = priceOf(table.getKey());
            long known = Math.min(table.getValue(), price.knownRows());
            seconds +=
                    known * price.seconds() + (table.getValue() - known) * Math.max(price.seconds(), UNKNOWN_SECONDS);
        }
        return seconds;
    }

    /** For how many of these rows a price has been measured. */
    long pricedOf(Map<StoreId, Long> rows) {
        return rows.entrySet().stream()
                .mapToLong(table ->
                        Math.min(table.getValue(), priceOf(table.getKey()).knownRows()))
                .sum();
    }

    /** The most rows of the table that are known to cost no more than this. */
    long rowsKnownToFit(StoreId table, double seconds) {
        RowPrice price = priceOf(table);
        return Math.min(price.knownRows(), (long) (seconds / price.seconds()));
    }

    /** Epochs vary, and prices should hold for the dearer ones. So they rise at once, and the last part of a fall is gradual. */
    void learn(Map<StoreId, Long> rows, double workSeconds) {
        double surprise = surpriseOf(rows, workSeconds);
        double factor = surprise >= 1 ? surprise : Math.min(MOST_MARGIN * surprise, 1 - FALLING * (1 - surprise));
        rows.forEach((table, count) -> {
            RowPrice before = priceOf(table);
            prices.put(
                    table,
                    new RowPrice(
                            table,
                            Math.max(LEAST_SECONDS, before.seconds() * factor),
                            Math.max(before.knownRows(), MOST_GROWTH * count)));
        });
    }

    /** For an epoch that also compiled a dataflow or filled caches, and so can show only that rows are cheap. */
    void learnIfCheap(Map<StoreId, Long> rows, double workSeconds) {
        if (surpriseOf(rows, workSeconds) <= 1) {
            learn(rows, workSeconds);
        }
    }

    /** As if no epoch had had more than these rows of each table. */
    void trustNoFurtherThan(ToLongFunction<StoreId> rows) {
        prices.replaceAll((table, price) -> new RowPrice(
                table, price.seconds(), Math.min(price.knownRows(), MOST_GROWTH * rows.applyAsLong(table))));
    }

    void keepOnly(Predicate<StoreId> tables) {
        prices.keySet().removeIf(tables.negate());
    }

    List<RowPrice> all() {
        return List.copyOf(prices.values());
    }

    /** How many times too low the prices are. */
    private double surpriseOf(Map<StoreId, Long> rows, double workSeconds) {
        double expected = 0;
        double count = 0;
        for (Map.Entry<StoreId, Long> table : rows.entrySet()) {
            expected += table.getValue() * priceOf(table.getKey()).seconds();
            count += table.getValue();
        }
        if (workSeconds <= expected) {
            return Math.max(Double.MIN_NORMAL, workSeconds / expected);
        }
        double room = Math.pow(leastRows, Math.clamp(2 - workSeconds / WindowFill.EPOCH_SECONDS, 0, 1));
        double ofRows = Math.min(workSeconds, count * Math.max(workSeconds, WindowFill.EPOCH_SECONDS) / room);
        return workSeconds > FIXED_SECONDS ? Math.max(1, ofRows / expected) : 1;
    }

    private RowPrice priceOf(StoreId table) {
        RowPrice price = prices.get(table);
        return price == null ? new RowPrice(table, UNKNOWN_SECONDS, 0) : price;
    }
}
