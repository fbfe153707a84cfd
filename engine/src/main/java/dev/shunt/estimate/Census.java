package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.reuse.Label;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Estimates the size of each table and view of a live version, or of {@code only} one, from samples of the stores behind it. */
public record Census(GraphVersion live, Optional<String> only) {
    private static final int ENTRIES_IN_ALL = 100_000;

    public List<StoreId> stores() {
        Stream<StoreId> read = live.catalog().relations().entrySet().stream()
                .filter(named -> covers(named.getKey()))
                .flatMap(named -> named.getValue().stores());
        Stream<StoreId> labelled =
                live.labels().stream().filter(label -> covers(label.view())).map(Label::store);
        Set<StoreId> wanted =
                Downstream.withOrigins(Stream.concat(read, labelled).toList(), live.dataflow());
        return live.dataflow().stores().stream()
                .map(Store::id)
                .filter(wanted::contains)
                .toList();
    }

    private boolean covers(String relation) {
        return only.map(relation::equals).orElse(true);
    }

    public Depth depth(int shards) {
        return Depth.onAllShards(Math.clamp(ENTRIES_IN_ALL / Math.max(1, stores().size()), 200, 2_000), shards);
    }

    public Sizes sizes(Observations observed) {
        var contents = new ExpectedContents(new Scope(live), observed, Budget.UNLIMITED);
        var bytes = new HashMap<String, Double>();
        live.catalog()
                .tables()
                .forEach((name, table) -> bytes.put(name, bytesOf(table.store().id(), observed)));
        live.labels().forEach(label -> bytes.merge(label.view(), bytesOf(label.store(), observed), Double::sum));
        var sizes = new ArrayList<Size>();
        var relations = new LinkedHashMap<>(live.catalog().relations());
        relations.keySet().removeIf(name -> !covers(name));
        relations.forEach((name, readable) -> sizes.add(new Size(
                name,
                Math.round(readable.flows().stream()
                        .mapToDouble(flow -> contents.of(flow.source())
                                .rows()
                                .where(flow.filter())
                                .size())
                        .sum()),
                Math.round(bytes.getOrDefault(name, 0.0)))));
        return new Sizes(sizes);
    }

    private static double bytesOf(StoreId store, Observations observed) {
        return observed.samples().getOrDefault(store, List.of()).stream()
                .mapToDouble(SampledRows::bytes)
                .sum();
    }
}
