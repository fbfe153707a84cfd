package dev.shunt.engine.exchange;

/**
 * Tallies on their way to one shard, in a part of an array. They lie in {@link Section}s, each after its inlet, its
 * length and its number of tallies, as integers.
 */
public record Parcel(int shard, byte[] bytes, int offset, int length) {}
