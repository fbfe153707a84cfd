package dev.shunt.algebra;

/** One SQL file of a graph. The path is relative to the graph's folder. */
public record SourceFile(String path, String text) {}
