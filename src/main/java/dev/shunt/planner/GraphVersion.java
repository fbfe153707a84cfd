package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.reuse.Label;
import java.util.List;
import java.util.Map;

/** One version of the graph: its text, its names and its state. Any process can plan from it. */
public record GraphVersion(
        long number,
        List<SourceFile> sources,
        Catalog catalog,
        Dataflow dataflow,
        List<Label> labels,
        Map<String, ViewDigest> views) {
    public static final GraphVersion EMPTY =
            new GraphVersion(0, List.of(), Catalog.EMPTY, Dataflow.EMPTY, List.of(), Map.of());
}
