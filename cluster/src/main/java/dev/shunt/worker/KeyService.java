package dev.shunt.worker;

import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.table.TableOperator;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Space;
import dev.shunt.transport.Transport;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Tells gateways which keys of a table have rows. */
record KeyService(EpochStates epochs, Executor threads) {
    void serve(Transport transport) {
        transport.serveDirectly(
                ToWorker.FIND_KEYS, (_, request) -> CompletableFuture.supplyAsync(() -> find(request), threads));
    }

    private boolean[] find(ToWorker.FindKeys request) {
        EpochState state = epochs.get(request.epoch());
        var groups = new HashMap<Part, Asked>();
        int place = 0;
        for (ChangeBlock.Cursor key = request.keys().cursor(); key.next(); ) {
            Asked asked = groups.computeIfAbsent(
                    new Part(key.shard(request.shardCount()), key.table()),
                    _ -> new Asked(new ArrayList<>(), new IntArrayList()));
            asked.keys.add(key.key());
            asked.places.add(place++);
        }
        var present = new boolean[place];
        groups.forEach((part, asked) -> {
            boolean[] found = TableOperator.has(
                    state.of(new ShardId(part.shard)).traces(Space.of(new StoreId(part.table))), asked.keys);
            for (int i = 0; i < found.length; i++) {
                present[asked.places.getInt(i)] = found[i];
            }
        });
        return present;
    }

    private record Part(int shard, int table) {}

    private record Asked(List<byte[]> keys, IntArrayList places) {}
}
