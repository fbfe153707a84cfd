package dev.shunt.engine.exchange;

/**
 * Tallies on their way to one shard, in a part of an array. They lie in sections, each of one store: its index, the
 * section's length and its number of tallies, as integers, and then each tally's key and amounts.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Parcel(int shard, byte[] bytes, int offset, int length) {}
