package dev.shunt.engine;

import dev.shunt.dataflow.RowChange;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.exchange.Round;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.shard.ShardEpoch;
import dev.shunt.engine.shard.ShardReport;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Takes a node's shards through one epoch: a task for each shard, a round of the exchange, and so on down. */
final class EpochRun {
    private final long epoch;
    private final Program program;
    private final SortedSet<ShardId> led;
    private final Tasks tasks;
    private final Exchange exchange;
    private final Map<ShardId, ShardEpoch> shards = new ConcurrentHashMap<>();

    EpochRun(long epoch, Program program, SortedSet<ShardId> led, Tasks tasks, Exchange exchange) {
        this.epoch = epoch;
        this.program = program;
        this.led = led;
        this.tasks = tasks;
        this.exchange = exchange;
    }

    CompletableFuture<List<ShardReport>> start(
            Function<ShardId, ShardEpoch> begin, Map<ShardId, List<RowChange>> writes) {
        return step(1, id -> {
            ShardEpoch shard = begin.apply(id);
            shards.put(id, shard);
            shard.runTables(writes.getOrDefault(id, List.of()));
            return shard;
        });
    }

    /** Does some work on each shard, and then holds the round for {@code nextLevel} or ends the epoch. */
    private CompletableFuture<List<ShardReport>> step(int nextLevel, Function<ShardId, ShardEpoch> work) {
        if (nextLevel > program.lastLevel()) {
            return onEachShard(id -> work.apply(id).report());
        }
        return onEachShard(id -> work.apply(id).ship(nextLevel))
                .thenCompose(shipments -> exchange.trade(new Round(epoch, nextLevel), Shipment.merge(shipments)))
                .thenCompose(arrived -> runLevel(nextLevel, arrived));
    }

    private CompletableFuture<List<ShardReport>> runLevel(int level, Shipment arrived) {
        if (arrived.busyLevel() > level) {
            return step(arrived.busyLevel(), shards::get);
        }
        Map<Integer, List<Parcel>> byShard = new HashMap<>();
        arrived.parcels()
                .forEach(parcel -> byShard.computeIfAbsent(parcel.shard(), _ -> new ArrayList<>())
                        .add(parcel));
        return step(level + 1, id -> {
            ShardEpoch shard = shards.get(id);
            shard.runLevel(level, byShard.getOrDefault(id.number(), List.of()));
            return shard;
        });
    }

    private <T> CompletableFuture<List<T>> onEachShard(Function<ShardId, T> work) {
        return tasks.submitEach(led, work);
    }
}
