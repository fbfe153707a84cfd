package dev.shunt.protocol;

/** An epoch that ended in the middle of a large load. Reads may use it for all that does not depend on that. */
public record Interim(Publication publication, LoadInProgress load) {}
