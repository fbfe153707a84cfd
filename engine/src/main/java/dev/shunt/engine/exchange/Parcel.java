package dev.shunt.engine.exchange;

/**
 * Partial aggregates on their way to one shard, in a part of an array. They lie in {@link Section}s, each after its inlet, its
 * length and its number of partial aggregates, as integers.
 */
public record Parcel(int shard, byte[] bytes, int offset, int length) {}
