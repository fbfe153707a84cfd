package dev.shunt.engine.exchange;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.program.Inlet;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * What one shard has for a round.
 *
 * @param remnants by the number of the inlet, rows that are too few to be worth routing by themselves
 */
public record ShardOutput(Shipment routed, Int2ObjectMap<WeightedBatch> remnants) {
    /** All that a node's shards have. Their remnants are routed together. */
    public static Shipment combine(List<ShardOutput> outputs, List<Inlet> inlets, Router router) {
        var pooled = new Int2ObjectLinkedOpenHashMap<List<WeightedBatch>>();
        var parcels = new ArrayList<Parcel>();
        int busyLevel = Shipment.IDLE;
        for (ShardOutput output : outputs) {
            parcels.addAll(output.routed.parcels());
            busyLevel = Math.min(busyLevel, output.routed.busyLevel());
            for (var remnant : output.remnants.int2ObjectEntrySet()) {
                pooled.computeIfAbsent(remnant.getIntKey(), _ -> new ArrayList<>())
                        .add(remnant.getValue());
            }
        }
        for (var pool : pooled.int2ObjectEntrySet()) {
            Inlet inlet = inlets.get(pool.getIntKey());
            router.route(inlet, inlet.shape().concatenate(pool.getValue()), false, parcels);
        }
        return new Shipment(parcels, busyLevel);
    }
}
