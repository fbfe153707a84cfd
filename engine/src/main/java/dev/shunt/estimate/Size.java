package dev.shunt.estimate;

/** Both are estimates. The bytes are those of one copy before compression; shared state counts for its first view. */
public record Size(String name, long rows, long bytes) {}
