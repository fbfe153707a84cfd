package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.planner.GraphVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Estimates the size of each table and view of a live version, from samples of all its stores. */
public record Census(GraphVersion live) {
    private static final int ENTRIES_IN_ALL = 100_000;

    public List<StoreId> stores() {
        return live.dataflow().stores().stream().map(Store::id).toList();
    }

    public Depth depth(int shards) {
        return Depth.onAllShards(Math.clamp(ENTRIES_IN_ALL / Math.max(1, stores().size()), 200, 2_000), shards);
    }

    public Sizes sizes(Observations observed) {
        var contents = new ExpectedContents(new Scope(live.dataflow(), live.dataflow()), observed, Budget.UNLIMITED);
        var bytes = new HashMap<String, Double>();
        live.catalog()
                .tables()
                .forEach((name, table) -> bytes.put(name, bytesOf(table.store().id(), observed)));
        live.labels().forEach(label -> bytes.merge(label.view(), bytesOf(label.store(), observed), Double::sum));
        var sizes = new ArrayList<Size>();
        live.catalog()
                .relations()
                .forEach((name, readable) -> sizes.add(new Size(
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
        return observed.samples().get(store).stream()
                .mapToDouble(SampledRows::bytes)
                .sum();
    }
}
