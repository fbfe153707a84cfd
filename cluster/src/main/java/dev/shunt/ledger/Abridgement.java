package dev.shunt.ledger;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.reuse.Label;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Where the parts of a plan are that the log leaves out, because the live version has them. So a plan's entry has only what it
 * changes, and versions share the rest in memory.
 *
 * <p>For a list, this has each element's position in the live list, or {@link #OWN}. For a map it has the keys.
 */
public record Abridgement(
        List<Integer> transition,
        List<Integer> sources,
        List<String> tables,
        List<String> relations,
        List<Integer> stores,
        List<Integer> labels,
        List<String> views) {
    private static final int OWN = -1;

    static Abridgement of(Plan plan, GraphVersion live) {
        GraphVersion next = plan.next();
        return new Abridgement(
                positions(plan.transition().stores(), live.dataflow().stores(), Store::id),
                positions(next.sources(), live.sources(), SourceFile::path),
                List.copyOf(next.catalog().tables().keySet()),
                List.copyOf(next.catalog().relations().keySet()),
                positions(next.dataflow().stores(), live.dataflow().stores(), Store::id),
                positions(next.labels(), live.labels(), Label::store),
                List.copyOf(next.views().keySet()));
    }

    /** The plan that this was made of, without what is live. */
    Plan shorten(Plan plan, GraphVersion live) {
        return convert(plan, live, new Shortening());
    }

    Plan restore(Plan shortened, GraphVersion live) {
        return convert(shortened, live, new Restoring());
    }

    private Plan convert(Plan plan, GraphVersion live, Direction direction) {
        GraphVersion next = plan.next();
        List<Store> liveStores = live.dataflow().stores();
        var version = new GraphVersion(
                next.number(),
                direction.list(next.sources(), live.sources(), sources),
                new Catalog(
                        direction.map(next.catalog().tables(), live.catalog().tables(), tables),
                        direction.map(next.catalog().relations(), live.catalog().relations(), relations),
                        next.catalog().grants()),
                new Dataflow(direction.list(next.dataflow().stores(), liveStores, stores)),
                direction.list(next.labels(), live.labels(), labels),
                direction.map(next.views(), live.views(), views),
                next.retainMillis());
        return new Plan(
                plan.tables(),
                new Dataflow(direction.list(plan.transition().stores(), liveStores, transition)),
                version,
                plan.nextFreeNumber(),
                plan.work(),
                plan.rebuild());
    }

    private static <T, K> List<Integer> positions(List<T> elements, List<T> live, Function<T, K> key) {
        var byKey = new HashMap<K, Integer>();
        for (int position = 0; position < live.size(); position++) {
            byKey.put(key.apply(live.get(position)), position);
        }
        var positions = new ArrayList<Integer>();
        for (T element : elements) {
            int position = byKey.getOrDefault(key.apply(element), OWN);
            positions.add(position != OWN && live.get(position).equals(element) ? position : OWN);
        }
        return positions;
    }

    private interface Direction {
        <T> List<T> list(List<T> given, List<T> live, List<Integer> positions);

        <V> Map<String, V> map(Map<String, V> given, Map<String, V> live, List<String> keys);
    }

    private static final class Shortening implements Direction {
        @Override
        public <T> List<T> list(List<T> given, List<T> live, List<Integer> positions) {
            return IntStream.range(0, given.size())
                    .filter(index -> positions.get(index) == OWN)
                    .mapToObj(given::get)
                    .toList();
        }

        @Override
        public <V> Map<String, V> map(Map<String, V> given, Map<String, V> live, List<String> keys) {
            var own = new LinkedHashMap<>(given);
            own.entrySet().removeIf(entry -> entry.getValue().equals(live.get(entry.getKey())));
            return own;
        }
    }

    private static final class Restoring implements Direction {
        @Override
        public <T> List<T> list(List<T> given, List<T> live, List<Integer> positions) {
            Iterator<T> own = given.iterator();
            var all = new ArrayList<T>();
            positions.forEach(position -> all.add(position == OWN ? own.next() : live.get(position)));
            return List.copyOf(all);
        }

        @Override
        public <V> Map<String, V> map(Map<String, V> given, Map<String, V> live, List<String> keys) {
            var all = new LinkedHashMap<String, V>();
            keys.forEach(key -> all.put(key, given.getOrDefault(key, live.get(key))));
            return all;
        }
    }
}
