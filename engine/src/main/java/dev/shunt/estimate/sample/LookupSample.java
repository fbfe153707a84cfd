package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.value.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Sampled rows, each followed by what one lookup finds for it. Two small samples seldom share a key, so a key that the store's sample
 * lacks gets some other row of it, as long as the store has enough rows for all keys.
 */
public final class LookupSample {
    /** Some keys of a large store find nothing, though no sample can tell which. */
    private static final double LEAST_UNMATCHED = 0.0175;

    /** Rows are drawn eight at a time, so the number of shared keys varies by far more than its root. */
    private static final double DEVIATIONS = 8;

    /** A sample can overstate the different keys by this much, so only more than that shows that the store lacks some. */
    private static final double DOUBT_OF_KEYS = 3;

    private final Source.Lookup lookup;
    private final Sample stored;
    private final List<Integer> keyColumns;
    private final List<Object[]> found = new ArrayList<>();
    private final Map<List<Object>, Object[]> foundByKey = new HashMap<>();
    private final Object[] nothing;

    public LookupSample(Source.Lookup lookup, Store store, Sample stored) {
        this.lookup = lookup;
        this.stored = stored;
        nothing = new Object[lookup.side().columns().size()];
        keyColumns = store.keyColumns()
                .subList(
                        lookup.referrers().isPresent() ? 1 : 0,
                        store.keyColumns().size());
        Sample passes = stored.select(List.of(lookup.side().filter()));
        Sample columns = stored.select(lookup.side().columns());
        for (int row = 0; row < stored.rows().size(); row++) {
            Object[] values = stored.rows().get(row).values();
            found.add(
                    Boolean.TRUE.equals(passes.rows().get(row).values()[0])
                            ? columns.rows().get(row).values()
                            : nothing);
            foundByKey.put(
                    canonical(keyColumns.stream().map(column -> values[column]).toArray()), found.getLast());
        }
    }

    /**
     * @param keys how many different ones the rows have
     * @param share of those that the store has, if that is known
     */
    public Sample appendedTo(Sample rows, double keys, OptionalDouble share) {
        Sample sought = rows.select(lookup.key());
        matchUnseenKeys(sought, stored.isWhole() ? 0 : share.orElseGet(() -> chanceOfAnUnseenMatch(sought, keys)));
        var joined = new ArrayList<Sample.Row>();
        for (Sample.Row key : sought.rows()) {
            Object[] own = rows.rows().get(joined.size()).values();
            Object[] values = Arrays.copyOf(own, own.length + nothing.length);
            System.arraycopy(find(canonical(key.values())), 0, values, own.length, nothing.length);
            joined.add(new Sample.Row(values, key.weight(), key.run()));
        }
        return new Sample(joined);
    }

    /** How many of the keys that were {@linkplain #appendedTo sought} have found a row. */
    public double rowsMatched(Sample sought) {
        return sought.rows().stream()
                .filter(key -> find(canonical(key.values())) != nothing)
                .mapToDouble(Sample.Row::weight)
                .sum();
    }

    /** If the store's sample has half of its keys, but only a tenth of those that are sought, four fifths of them find nothing. */
    private double chanceOfAnUnseenMatch(Sample sought, double keys) {
        List<List<Object>> different = sought.rows().stream()
                .map(key -> canonical(key.values()))
                .filter(key -> !key.contains(null))
                .distinct()
                .toList();
        double seen =
                (double) different.stream().filter(foundByKey::containsKey).count();
        double storedKeys =
                lookup.referrers().isPresent() ? new KeyCounts(stored, keyColumns).distinct() : stored.size();
        double most = (seen + DEVIATIONS * Math.sqrt(seen + DEVIATIONS)) * storedKeys / foundByKey.size();
        double covered =
                DOUBT_OF_KEYS * stored.size() >= keys && !sought.isWhole() ? 1 : stored.size() / Math.max(1, keys);
        double matches = Math.min(most, different.size() * Math.min(1 - LEAST_UNMATCHED, covered));
        return (matches - seen) / Math.max(1, different.size() - seen);
    }

    /** Misses are dealt out by rows, so that no hot key gets one by chance. */
    private void matchUnseenKeys(Sample sought, double chance) {
        var rowsByKey = new LinkedHashMap<List<Object>, Double>();
        sought.rows().forEach(key -> rowsByKey.merge(canonical(key.values()), key.weight(), Double::sum));
        rowsByKey.keySet().removeIf(key -> key.contains(null) || foundByKey.containsKey(key));
        double due = 0;
        for (Map.Entry<List<Object>, Double> key : rowsByKey.entrySet()) {
            due += (1 - Math.max(0, chance)) * key.getValue();
            boolean misses = chance <= 0 || 2 * due >= key.getValue();
            due -= misses ? key.getValue() : 0;
            foundByKey.put(
                    key.getKey(),
                    misses ? nothing : found.get((int) (JoinSample.STRIDE * foundByKey.size() % found.size())));
        }
    }

    private Object[] find(List<Object> key) {
        return key.contains(null) ? nothing : foundByKey.get(key);
    }

    private static List<Object> canonical(Object[] key) {
        Arrays.setAll(key, column -> KeyCodec.canonical(key[column]));
        return Arrays.asList(key);
    }
}
