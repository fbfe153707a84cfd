package dev.shunt.engine;

import dev.shunt.engine.exchange.Inbox;
import dev.shunt.engine.exchange.Round;
import dev.shunt.engine.exchange.Router;
import dev.shunt.engine.exchange.ShardOutput;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.shard.ShardEpoch;
import dev.shunt.engine.shard.ShardReport;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.topology.ShardId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Takes a node's shards through one epoch: a task for each that has work, a round of the exchange, and so on down.
 *
 * <p>If the epoch may be aborted, a node on which some store fails says so in the next round, and all take the writes back. A round
 * then follows the last level too, so that no node ends an epoch which another has failed.
 */
final class EpochRun {
    private final long epoch;
    private final Program program;
    private final SortedSet<ShardId> led;
    private final Tasks tasks;
    private final Router router;
    private final Exchange exchange;
    private final Map<ShardId, ShardEpoch> shards = new ConcurrentHashMap<>();
    private final boolean mayAbort;
    private volatile boolean aborted;
    private volatile Optional<StoreFailure> failure = Optional.empty();

    EpochRun(
            long epoch,
            Program program,
            SortedSet<ShardId> led,
            Tasks tasks,
            Router router,
            Exchange exchange,
            boolean mayAbort) {
        this.epoch = epoch;
        this.program = program;
        this.led = led;
        this.tasks = tasks;
        this.router = router;
        this.exchange = exchange;
        this.mayAbort = mayAbort && program.lastLevel() > 0;
    }

    /** Once it has ended. */
    Optional<EpochAborted> asAborted(EpochOutcome outcome) {
        return aborted ? Optional.of(new EpochAborted(outcome, failure)) : Optional.empty();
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
        if (nextLevel > program.lastLevel() + (mayAbort ? 1 : 0)) {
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
                .handle((all, thrown) ->
                        thrown == null ? ShardOutput.combine(all, program.inlets(), router) : giveUp(outputs))
                .thenCompose(outgoing -> exchange.trade(new Round(epoch, nextLevel), outgoing))
                .thenCompose(arrived -> arrived.aborts() ? abort() : runLevel(nextLevel, arrived));
    }

    /** Throws any failure that taking back the writes would not mend, such as that of a disk or a backfill. */
    private Shipment giveUp(List<CompletableFuture<ShardOutput>> outputs) {
        for (CompletableFuture<ShardOutput> output : outputs) {
            if (output.isCompletedExceptionally()) {
                try {
                    output.join();
                } catch (CompletionException thrown) {
                    if (!(mayAbort && thrown.getCause() instanceof StoreFailure own && !own.isInBackfill())) {
                        throw thrown;
                    }
                    failure = failure.or(() -> Optional.of(own));
                }
            }
        }
        return Shipment.ABORT;
    }

    private CompletableFuture<List<ShardReport>> abort() {
        aborted = true;
        return tasks.submitEach(led, id -> shards.get(id).abort());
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
