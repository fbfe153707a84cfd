package dev.shunt.change;

/** {@code rowsRedone} are those of the rows read that were read again, as a failover had lost an unfinished backfill. */
public record TableWork(String name, long rowsRead, long rowsWritten, long rowsRedone) {}
