package dev.shunt.engine.exchange;

import dev.shunt.engine.store.Tally;
import java.util.List;

/** Tallies on their way to one shard. */
public sealed interface Parcel {
    int shard();

    /** For one store on a shard of the same node. */
    record Local(int shard, int store, List<Tally> tallies) implements Parcel {}

    /** For any stores, as {@link Packer} writes them. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Packed(int shard, byte[] bytes, int offset, int length) implements Parcel {}
}
