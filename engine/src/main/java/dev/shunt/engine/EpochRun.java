package dev.shunt.engine;

import dev.shunt.engine.exchange.Inbox;
import dev.shunt.engine.exchange.Round;
import dev.shunt.engine.exchange.Router;
import dev.shunt.engine.exchange.ShardOutput;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.shard.ShardEpoch;
import dev.shunt.engine.shard.ShardReport;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.topology.ShardId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Takes a node's shards through one epoch: a task for each that has work, a round of the exchange, and so on down. */
final class EpochRun {
    private final long epoch;
    private final Program program;
    private final SortedSet<ShardId> led;
    private final Tasks tasks;
    private final Router router;
    private final Exchange exchange;
    private final Map<ShardId, ShardEpoch> shards = new ConcurrentHashMap<>();

    EpochRun(long epoch, Program program, SortedSet<ShardId> led, Tasks tasks, Router router, Exchange exchange) {
        this.epoch = epoch;
        this.program = program;
        this.led = led;
        this.tasks = tasks;
        this.router = router;
        this.exchange = exchange;
    }

    CompletableFuture<List<ShardReport>> start(Function<ShardId, ShardEpoch> begin, Map<ShardId, ShardWrites> writes) {
        return step(1, _ -> true, id -> {
            ShardEpoch shard = begin.apply(id);
            shards.put(id, shard);
            shard.runTables(writes.getOrDefault(id, new ShardWrites()));
        });
    }

    /** Does some work on the shards that have any, and then holds the round for {@code nextLevel} or ends the epoch. */
    private CompletableFuture<List<ShardReport>> step(
            int nextLevel, Predicate<ShardId> hasWork, Consumer<ShardId> work) {
        Function<ShardId, ShardEpoch> worked = id -> {
            if (hasWork.test(id)) {
                work.accept(id);
            }
            return shards.get(id);
        };
        if (nextLevel > program.lastLevel()) {
            return tasks.submitEach(led, worked.andThen(ShardEpoch::end));
        }
        var outputs = new ArrayList<CompletableFuture<ShardOutput>>();
        for (ShardId id : led) {
            outputs.add(
                    hasWork.test(id) || shards.get(id).hasRowsFor(nextLevel)
                            ? tasks.submit(() -> worked.apply(id).ship(nextLevel))
                            : CompletableFuture.completedFuture(shards.get(id).ship(nextLevel)));
        }
        return Tasks.all(outputs)
                .thenCompose(all ->
                        exchange.trade(new Round(epoch, nextLevel), ShardOutput.combine(all, program.inlets(), router)))
                .thenCompose(arrived -> runLevel(nextLevel, arrived));
    }

    private CompletableFuture<List<ShardReport>> runLevel(int level, Shipment arrived) {
        if (arrived.busyLevel() > level) {
            return step(arrived.busyLevel(), _ -> false, _ -> {});
        }
        Int2ObjectMap<Inbox> inboxes = Inbox.sort(arrived.parcels(), program.inlets());
        return step(
                level + 1,
                id -> inboxes.containsKey(id.number()) || shards.get(id).isBusyAt(level),
                id -> shards.get(id).runLevel(level, inboxes.getOrDefault(id.number(), Inbox.EMPTY)));
    }
}
