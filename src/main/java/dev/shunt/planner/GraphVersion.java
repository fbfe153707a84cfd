package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import java.util.List;

/** One version of the graph: its text, its names and its state. Any process can plan from it. */
public record GraphVersion(long number, List<SourceFile> sources, Catalog catalog, Dataflow dataflow) {
    public static final GraphVersion EMPTY = new GraphVersion(0, List.of(), Catalog.EMPTY, Dataflow.EMPTY);
}
