package dev.shunt.simulation.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.shunt.database.Database.Outcome;
import dev.shunt.dataflow.RowChange;
import dev.shunt.gateway.EventDrivenGateway;
import dev.shunt.load.Upload;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.simulation.world.World;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Sends a few rows as a load of tiny slices, with pauses in which faults can strike, and sometimes walks away. */
record Loading(World world, EventDrivenGateway gateway) {
    /** A load that fails before its commit is sent counts as lost. */
    CompletableFuture<Outcome> send(
            List<ChangeBlock> blocks, Function<LoadManifest, CompletableFuture<Outcome>> commit) {
        var changes = new ArrayList<RowChange>();
        blocks.forEach(block -> block.forEach(changes::add));
        return gateway.withLoad(
                        world.pick(List.of(1, 60, 1_000)),
                        upload -> fill(upload, changes)
                                .thenComposeAsync(
                                        _ -> world.chance(0.03) ? walkAway() : finish(upload, commit), soon()))
                .exceptionallyCompose(failure -> {
                    if (!(Futures.cause(failure) instanceof SqlException refusal)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    world.count("load: failed with " + refusal.state());
                    return CompletableFuture.completedFuture(new Outcome.LoadLost());
                });
    }

    static CompletableFuture<?> fill(Upload upload, List<RowChange> changes) {
        for (int i = 0; i < changes.size(); i++) {
            upload.add(changes.get(i));
            if (upload.isSliceFull()) {
                List<RowChange> rest = changes.subList(i + 1, changes.size());
                return upload.sendSlice().thenCompose(_ -> fill(upload, rest));
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Outcome> finish(
            Upload upload, Function<LoadManifest, CompletableFuture<Outcome>> commit) {
        return upload.finish().thenComposeAsync(commit, soon());
    }

    private CompletableFuture<Outcome> walkAway() {
        world.count("load: rolled back");
        return CompletableFuture.completedFuture(new Outcome.LoadLost());
    }

    private Executor soon() {
        Duration longest = world.chance(0.05) ? ofSeconds(8) : ofMillis(50);
        return task -> gateway.loop().schedule(world.upTo(longest), task);
    }
}
