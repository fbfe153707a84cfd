package dev.shunt.engine.exchange;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.PackedColumns;

/** Rows of one {@link dev.shunt.engine.program.Inlet} on their way to the shards of one node. */
public sealed interface Parcel {
    int inlet();

    /** One of those that it is for. */
    int shard();

    /** For a shard of the node that made it. */
    record Plain(int inlet, int shard, WeightedBatch rows) implements Parcel {}

    /**
     * A shard's rows are few, and packing has a price for each column. So those of a node's shards are packed together.
     *
     * @param ends for each of the shards, the number of rows up to and including its own
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Packed(int inlet, int[] shards, int[] ends, byte[] bytes) implements Parcel {
        @Override
        public int shard() {
            return shards[0];
        }

        /** Those of {@code shards[place]}. */
        WeightedBatch unpack(int place) {
            return WeightedBatch.unpack(new PackedColumns(bytes), place == 0 ? 0 : ends[place - 1], ends[place]);
        }

        void writeTo(ByteWriter out) {
            out.writeVarLong(inlet);
            out.writeVarLong(shards.length);
            for (int place = 0; place < shards.length; place++) {
                out.writeVarLong(shards[place]);
                out.writeVarLong(ends[place]);
            }
            out.writeVarLong(bytes.length);
            out.writeBytes(bytes);
        }

        static Packed read(ByteReader in) {
            int inlet = in.readVarInt();
            var shards = new int[in.readVarInt()];
            var ends = new int[shards.length];
            for (int place = 0; place < shards.length; place++) {
                shards[place] = in.readVarInt();
                ends[place] = in.readVarInt();
            }
            return new Packed(inlet, shards, ends, in.readBytes(in.readVarInt()));
        }
    }
}
