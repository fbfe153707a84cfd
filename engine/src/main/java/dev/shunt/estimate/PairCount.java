package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.dataflow.Source;
import dev.shunt.estimate.sample.JoinSample;
import dev.shunt.estimate.sample.KeyHistogram;
import dev.shunt.estimate.sample.KeyScan;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Counts the pairs of a join that no sample can bound: those of a key that is too rare to be drawn, and those of the keys
 * that a patch changes. It notes which scans that takes, and goes by the samples alone until it is given their results.
 */
final class PairCount {
    /** What a scan of small stores takes is not noticed beside the rest of a close look. */
    private static final double MOST_ROWS_WITHOUT_A_LIMIT = 250_000;

    /** Some seconds, as a client waits for the answer. */
    private static final double MOST_ROWS_OF_A_SHARD = 25_000_000;

    private static final double DEVIATIONS_OF_A_SURE_COUNT = 3;

    private final ExpectedContents contents;
    private final KeyOrigins origins;
    private final KeyOrigins roughOrigins;
    private final Map<KeyScan, KeyHistogram> counted;
    private final Set<KeyScan> missing = new LinkedHashSet<>();
    private final int shards;
    private final double mostRows;

    /** Whoever limits a size wants to be sure of it, so then a key that may be large counts as such. */
    private final boolean cautious;

    PairCount(Scope scope, ExpectedContents contents, Observations observed, Budget budget) {
        this.contents = contents;
        origins = new KeyOrigins(scope, contents, this::histogramOf, false);
        roughOrigins = new KeyOrigins(scope, contents, this::histogramOf, true);
        counted = observed.keys();
        cautious = budget.limitsASize();
        shards = observed.shape().shardCount();
        mostRows = mostRowsToScan(budget, shards);
    }

    /** One key that goes uncounted can pass any limit on a size, and the larger its store is, the more rows it can have unseen. */
    private static double mostRowsToScan(Budget budget, int shards) {
        if (budget.limitsASize()) {
            return Double.POSITIVE_INFINITY;
        }
        return budget.windowMillis().isPresent() ? MOST_ROWS_OF_A_SHARD * shards : MOST_ROWS_WITHOUT_A_LIMIT;
    }

    /** As many as there is time for. A change that might fill the disk gets as much as one with a window. */
    List<KeyScan> scansWanted(boolean isNearTheFreeDisk) {
        double allowed = isNearTheFreeDisk ? Math.max(mostRows, MOST_ROWS_OF_A_SHARD * shards) : mostRows;
        var wanted = new ArrayList<KeyScan>();
        double rows = counted.keySet().stream().mapToDouble(this::rowsReadBy).sum();
        for (KeyScan scan : missing) {
            if (rows + rowsReadBy(scan) <= allowed) {
                rows += rowsReadBy(scan);
                wanted.add(scan);
            }
        }
        return wanted;
    }

    /** None where the samples, or the stores' keys, leave no room for a surprise. */
    JoinSample.Bounds ofRows(Source.Joined join, JoinSample.Stored left, JoinSample.Stored right, double sampled) {
        boolean findsOne = right.unique() || !join.kind().keepsRightColumns();
        double most = (findsOne ? 1 : right.rows().size()) * left.rows().size();
        most = left.unique() ? Math.min(most, right.rows().size()) : most;
        if (most <= 2 * sampled || (left.rows().isWhole() && right.rows().isWhole())) {
            return JoinSample.Bounds.NONE;
        }
        Optional<KeyHistogram> lefts = origins.rowsOf(join, JoinSample.pairable(join, true));
        Optional<KeyHistogram> rights = partnersOnTheRight(join);
        double least = Math.min(most, pairs(lefts, rights).orElseGet(() -> {
            // Either side that is known by a sample alone may have the other's largest key.
            boolean guessesLeft = lefts.isEmpty();
            double guess =
                    (guessesLeft ? left : right).rows().isWhole() ? 0 : ofLargestKey(guessesLeft ? rights : lefts);
            return Math.max(guess, ofLargeKeysOfGroups(join));
        }));
        boolean missesNoRow = join.kind().keepsRightColumns() && join.stores().allMatch(origins::areAllRowsCounted);
        return lefts.flatMap(some -> rights.map(some::pairsWith))
                .filter(_ -> missesNoRow)
                .map(pairs -> new JoinSample.Bounds(
                        least, Math.max(least, pairs.expected() + DEVIATIONS_OF_A_SURE_COUNT * pairs.deviation())))
                .orElse(JoinSample.Bounds.NONE.atLeast(least));
    }

    /** Where the join's key is only a part of the key of new groups. */
    private double ofLargeKeysOfGroups(Source.Joined join) {
        if (!cautious || !join.kind().keepsRightColumns()) {
            return 0;
        }
        return pairs(
                        roughOrigins.rowsOf(join, JoinSample.pairable(join, true)),
                        roughOrigins.rowsOf(join, JoinSample.pairable(join, false)))
                .orElse(0.0);
    }

    /** The pairs that the patches of its sides change. */
    double ofPatches(Source.Joined join, JoinSample.Stored left, JoinSample.Stored right) {
        double pairs = 0;
        if (origins.isFork(join.left().store())
                && !right.unique()
                && join.kind().keepsRightColumns()) {
            pairs += ofPatch(
                    join, JoinSample.pairable(join, true), origins.rowsOf(join, JoinSample.pairable(join, false)));
        }
        if (origins.isFork(join.right().store()) && !left.unique()) {
            double changed = ofPatch(
                    join, JoinSample.pairable(join, false), origins.rowsOf(join, JoinSample.pairable(join, true)));
            pairs += join.kind().keepsRightColumns()
                    ? changed
                    : Math.min(changed, left.rows().size());
        }
        return pairs;
    }

    /** The rows for which a patch changes what a lookup finds, if they have been counted. */
    double ofPatches(Source.LookedUp source) {
        return source.lookups().stream()
                .filter(lookup -> origins.isFork(origins.originalOf(lookup)))
                .mapToDouble(lookup -> {
                    Optional<KeyHistogram> referrers = origins.rowsOf(source, lookup);
                    return pairs(origins.changesOf(lookup), referrers).orElseGet(() -> ofLargestKey(referrers));
                })
                .sum();
    }

    private double ofPatch(Source.Joined join, Source.Side side, Optional<KeyHistogram> partners) {
        return pairs(origins.changesOf(join, side), partners).orElseGet(() -> ofLargestKey(partners));
    }

    private Optional<KeyHistogram> partnersOnTheRight(Source.Joined join) {
        return join.kind().keepsRightColumns()
                ? origins.rowsOf(join, JoinSample.pairable(join, false))
                : origins.keysOf(join, JoinSample.pairable(join, false));
    }

    private Optional<Double> pairs(Optional<KeyHistogram> first, Optional<KeyHistogram> second) {
        return first.flatMap(some -> second.map(some::pairsWith))
                .map(pairs -> cautious || pairs.expected() > DEVIATIONS_OF_A_SURE_COUNT * pairs.deviation()
                        ? Math.max(0, pairs.expected())
                        : 0);
    }

    private double ofLargestKey(Optional<KeyHistogram> rows) {
        return cautious ? rows.map(KeyHistogram::rowsOfLargestKey).orElse(0.0) : 0;
    }

    private Optional<KeyHistogram> histogramOf(KeyScan scan) {
        if (!counted.containsKey(scan)) {
            missing.add(scan);
        }
        return Optional.ofNullable(counted.get(scan));
    }

    private double rowsReadBy(KeyScan scan) {
        return contents.storedRows(scan.store().id());
    }
}
