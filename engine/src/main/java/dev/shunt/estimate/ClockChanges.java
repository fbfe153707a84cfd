package dev.shunt.estimate;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Home;
import dev.shunt.value.Type;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the passing of time changes. The planner stores each formula of the time in a row of its own, so that a tick which leaves its
 * value as it was goes no further. How often each changes is found by computing it for a series of times.
 */
final class ClockChanges {
    /** A row is compared with a cutoff at each move of that through the row's period, and only one of them changes the result. */
    private static final double CROSSING_SHARE = 1.0 / 60;

    private static final List<Integer> STRIDE_SECONDS = List.of(1, 60, 3_600, 86_400);
    private static final int STRIDES = 16;

    /** From here, the strides of one length do not reach the end of the next larger unit. */
    private static final Instant START = Instant.parse("2001-01-02T01:07:13Z");

    private final Scope scope;
    private final int shards;
    private final Map<StoreId, Optional<Sample>> series = new HashMap<>();

    ClockChanges(Scope scope, int shards) {
        this.scope = scope;
        this.shards = shards;
    }

    /** In each second. Empty unless the store is one row that depends on the time alone. */
    Optional<ChangedRows> of(StoreId store) {
        return seriesOf(store)
                .map(rows -> ChangedRows.of(ChangedRows.CLOCK, WorkCount.ROWS_OF_A_CHANGE * changesPerSecond(rows)));
    }

    /** Of the rows that a flow computes again because the time has changed one of its stores, the part whose result changes. */
    static double sharePassedOn(Flow flow, StoreId store) {
        List<Source.Side> sides = switch (flow.source()) {
            case Source.Joined join -> List.of(join.left(), join.right());
            case Source.LookedUp source -> source.sides();
            case Source.Unit _, Source.Stored _, Source.FedValues _ -> List.of();
        };
        var ofStore = new BitSet();
        int start = 0;
        for (Source.Side side : sides) {
            ofStore.set(start, start + side.columns().size(), side.store().equals(store));
            start += side.columns().size();
        }
        boolean isOnlyCompared = !sides.isEmpty()
                && flow.columns().stream()
                        .filter(column -> !column.type().equals(Type.BOOLEAN))
                        .noneMatch(column -> Expressions.columns(column).intersects(ofStore));
        return isOnlyCompared ? CROSSING_SHARE : 1;
    }

    private static double changesPerSecond(Sample series) {
        double most = 0;
        for (int length = 0; length < STRIDE_SECONDS.size(); length++) {
            List<Sample.Row> rows = series.rows().subList(length * (STRIDES + 1), (length + 1) * (STRIDES + 1));
            long changes = IntStream.range(0, STRIDES)
                    .filter(row -> !Arrays.equals(
                            rows.get(row).values(), rows.get(row + 1).values()))
                    .count();
            most = Math.max(most, (double) changes / STRIDES / STRIDE_SECONDS.get(length));
        }
        return most;
    }

    /** The store's row at each of the {@link #times}. */
    private Optional<Sample> seriesOf(StoreId id) {
        if (!series.containsKey(id)) {
            series.put(id, computeSeries(scope.store(id)));
        }
        return series.get(id);
    }

    private Optional<Sample> computeSeries(Store store) {
        if (!(store instanceof Store.Derived derived) || derived.inputs().isEmpty()) {
            return Optional.empty();
        }
        Flow flow = derived.inputs().getFirst().flow();
        if (!(flow.source() instanceof Source.Stored(StoreId above))) {
            return Optional.empty();
        }
        if (store instanceof Store.Groups latest) {
            return Optional.of(latest).filter(_ -> scope.isTicks(above)).map(ClockChanges::seriesOfLatest);
        }
        return store instanceof Store.Index && derived.inputs().size() == 1
                ? seriesOf(above)
                        .map(rows -> rows.select(flow.columns().stream()
                                .map(column -> Home.bind(column, shards))
                                .toList()))
                : Optional.empty();
    }

    private static Sample seriesOfLatest(Store.Groups latest) {
        return new Sample(times().map(time -> latest.accumulators().stream()
                        .map(each ->
                                each.kind().keepsValues() ? Clock.constant(time).value() : (Object) 1L)
                        .toArray())
                .map(values -> new Sample.Row(values, 1, 0))
                .toList());
    }

    private static Stream<Instant> times() {
        return STRIDE_SECONDS.stream()
                .flatMap(seconds ->
                        IntStream.rangeClosed(0, STRIDES).mapToObj(count -> START.plusSeconds((long) count * seconds)));
    }
}
