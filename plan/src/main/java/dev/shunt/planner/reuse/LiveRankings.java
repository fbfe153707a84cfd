package dev.shunt.planner.reuse;

import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.WindowCalls;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.normalize.RankingKeys;
import dev.shunt.planner.normalize.RankingKeys.Key;
import dev.shunt.planner.normalize.RankingPrecedent;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The sequences of the live rankings' keys. A ranking that keeps its predecessor's can be a fork of it, and breaks ties as that
 * did. Counterparts are guessed, and a wrong guess costs only time.
 */
public final class LiveRankings implements RankingPrecedent {
    /** A store does not say where its ORDER BY ends and its tie-breakers begin. */
    private record Stored(List<Key> partition, List<Key> sortedBy, List<Key> calls) {
        RankingKeys arrange(RankingKeys written) {
            List<Key> ties = sortedBy.subList(Math.min(written.order().size(), sortedBy.size()), sortedBy.size());
            return new RankingKeys(
                    inPlacesOf(partition, written.partition()),
                    written.order(),
                    inPlacesOf(ties, written.ties()),
                    inPlacesOf(calls, written.calls()));
        }
    }

    /** The surest first. */
    private static final List<BiPredicate<Key, Key>> LIKENESSES = List.of(
            (live, wanted) -> live.id().equals(wanted.id()),
            (live, wanted) -> live.id().outline() == wanted.id().outline(),
            (live, wanted) -> live.kind().equals(wanted.kind()));

    private final Map<String, List<Stored>> byView = new HashMap<>();
    private final Map<List<Long>, List<Stored>> bySortKeysAndCalls = new HashMap<>();

    public LiveRankings(Dataflow dataflow, List<Label> labels) {
        Map<StoreId, Store> stores = dataflow.storesById();
        for (Label label : labels) {
            if (stores.get(label.store()) instanceof Store.Ranking ranking) {
                read(ranking, label).ifPresent(stored -> {
                    byView.computeIfAbsent(label.view(), _ -> new ArrayList<>()).add(stored);
                    bySortKeysAndCalls
                            .computeIfAbsent(
                                    outlines(Lists.concatenate(stored.sortedBy, stored.calls)), _ -> new ArrayList<>())
                            .add(stored);
                });
            }
        }
    }

    /** Empty if the label does not say what each key is. */
    private static Optional<Stored> read(Store.Ranking ranking, Label label) {
        var ids = new HashMap<Integer, Identity>();
        label.columns().forEach(column -> ids.put(column.number(), column.id()));
        List<Expression> columns = ranking.inputs().getFirst().flow().columns();
        List<WindowCall> calls = ranking.window().map(WindowCalls::calls).orElse(List.of());
        int width = ranking.keyWidth() + ranking.order().size();
        boolean isKnown = IntStream.range(0, width).allMatch(ids::containsKey)
                && calls.stream()
                        .allMatch(call -> !(call.argument() instanceof Expression.Column column)
                                || ids.containsKey(column.index()));
        if (!isKnown) {
            return Optional.empty();
        }
        List<Key> values = IntStream.range(0, width)
                .mapToObj(column ->
                        Key.ofValue(ids.get(column), columns.get(column).type()))
                .toList();
        return Optional.of(new Stored(
                values.subList(0, ranking.keyWidth()),
                values.subList(ranking.keyWidth(), width),
                calls.stream()
                        .map(call -> Key.ofCall(
                                Atom.Ranked.Call.idOf(
                                        call,
                                        call.argument() instanceof Expression.Column column
                                                ? ids.get(column.index())
                                                : Terms.from(call.argument(), List.of())
                                                        .id()),
                                call))
                        .toList()));
    }

    @Override
    public List<RankingKeys> asStored(RankingKeys written) {
        List<Key> others = Stream.of(written.order(), written.ties(), written.calls())
                .flatMap(List::stream)
                .toList();
        // The first stage of a ranking has a bucket in its partition too.
        return bySortKeysAndCalls.getOrDefault(outlines(others), List.of()).stream()
                .filter(stored -> outlines(stored.partition).containsAll(outlines(written.partition())))
                .sorted(nearestFirst(written))
                .map(stored -> stored.arrange(written))
                .distinct()
                .toList();
    }

    @Override
    public RankingKeys asReplaced(String view, RankingKeys written) {
        return byView.getOrDefault(view, List.of()).stream()
                .min(nearestFirst(written))
                .map(stored -> stored.arrange(written))
                .orElse(written);
    }

    private static Comparator<Stored> nearestFirst(RankingKeys written) {
        var wanted =
                new Stored(written.partition(), Lists.concatenate(written.order(), written.ties()), written.calls());
        return Comparator.comparingInt((Stored live) -> distance(live.partition, wanted.partition)
                        + distance(live.sortedBy, wanted.sortedBy)
                        + distance(live.calls, wanted.calls))
                .thenComparing(live -> !live.arrange(written).equals(written));
    }

    /** For each likeness, the wanted keys that have no counterpart by it. Spare live ones count once, or after a new formula the shortest would win. */
    private static int distance(List<Key> live, List<Key> wanted) {
        return Math.abs(live.size() - wanted.size())
                + LIKENESSES.stream()
                        .mapToInt(alike -> {
                            var unplaced = new ArrayList<>(wanted);
                            place(live, unplaced, new Key[live.size()], alike);
                            return 2 * unplaced.size();
                        })
                        .sum();
    }

    /** The wanted keys, each in the place of the live one that is most like it. Any others come last. */
    private static List<Key> inPlacesOf(List<Key> live, List<Key> wanted) {
        var places = new Key[live.size()];
        var unplaced = new ArrayList<>(wanted);
        LIKENESSES.forEach(alike -> place(live, unplaced, places, alike));
        return Stream.concat(Arrays.stream(places).filter(Objects::nonNull), unplaced.stream())
                .toList();
    }

    private static void place(List<Key> live, List<Key> unplaced, Key[] places, BiPredicate<Key, Key> alike) {
        for (int place = 0; place < places.length; place++) {
            for (int next = 0; places[place] == null && next < unplaced.size(); next++) {
                if (alike.test(live.get(place), unplaced.get(next))) {
                    places[place] = unplaced.remove(next);
                }
            }
        }
    }

    private static List<Long> outlines(List<Key> keys) {
        return keys.stream().map(key -> key.id().outline()).sorted().toList();
    }
}
