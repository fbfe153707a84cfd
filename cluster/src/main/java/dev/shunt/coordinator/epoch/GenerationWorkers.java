package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.Generation;
import dev.shunt.ledger.Step;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.EpochFailure;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.DiskShortage;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The processes that run one generation. Any failure ends it, and whatever it had under way is then ignored. */
final class GenerationWorkers {
    private final LeaderTerm term;
    private final Roster roster;
    private final Generation generation;
    private final SortedMap<NodeId, ToWorker.Fence> fences = new TreeMap<>();
    private final FailingDisks disks;
    private Optional<String> failure = Optional.empty();
    private Optional<EpochFailure> epochFailure = Optional.empty();
    private Optional<DiskShortage> diskShortage = Optional.empty();
    private boolean lackedNodes;

    GenerationWorkers(LeaderTerm term, Roster roster, FailingDisks disks, Generation generation) {
        this.term = term;
        this.roster = roster;
        this.disks = disks;
        this.generation = generation;
        generation.members().forEach(node -> fences.put(node, roster.fence(node)));
    }

    Generation generation() {
        return generation;
    }

    /** Why the generation cannot go on, if it cannot. */
    Optional<String> trouble() {
        if (term.state().generation().number() > generation.number()) {
            fail("stores were set aside, or a migration has another plan");
        }
        SortedSet<NodeId> usable = roster.usable();
        fences.forEach((node, fence) -> {
            if (!usable.contains(node)) {
                fail(node + " is down or cut off");
            } else if (!roster.fence(node).equals(fence)) {
                fail(node + " has restarted");
            } else if (roster.reports().get(node).brokenGeneration() == generation.number()) {
                fail(node + " has lost a connection or a replica");
            }
        });
        return failure;
    }

    void fail(String reason) {
        failure = failure.or(() -> Optional.of(reason));
    }

    /** Gives each member an order, and goes on once all have answered. */
    <Q, R> void order(Endpoint<Q, R> endpoint, BiFunction<NodeId, ToWorker.Fence, Q> request, Consumer<List<R>> then) {
        var calls = new ArrayList<CompletableFuture<R>>();
        fences.forEach((node, fence) -> {
            CompletableFuture<R> call = term.transport().call(node, endpoint, request.apply(node, fence));
            boolean usesDisk = endpoint.equals(ToWorker.START) || endpoint.equals(ToWorker.SAVED);
            calls.add(usesDisk ? watchDisk(node, fence, call) : call);
        });
        proceed(Futures.all(calls), endpoint.name(), then);
    }

    List<NodeId> nodes() {
        return List.copyOf(fences.keySet());
    }

    <Q, R> void ask(NodeId node, Endpoint<Q, R> endpoint, Function<ToWorker.Fence, Q> request, Consumer<R> then) {
        proceed(term.transport().call(node, endpoint, request.apply(fences.get(node))), endpoint.name(), then);
    }

    /** Its contents are made off the loop, and nothing depends on whether it arrives. */
    <T, Q> void hint(Endpoint<Q, Void> endpoint, Supplier<T> contents, BiFunction<ToWorker.Fence, T, Q> request) {
        term.await(
                term.inBackground(contents),
                made -> fences.forEach((node, fence) -> {
                    var _ = term.transport().call(node, endpoint, request.apply(fence, made));
                }),
                _ -> {});
    }

    /** An order that was refused, or whose connection broke, says nothing of the disk. Nor does one that the generation's end cut short. */
    private <R> CompletableFuture<R> watchDisk(NodeId node, ToWorker.Fence fence, CompletableFuture<R> call) {
        var judged = new CompletableFuture<R>();
        long broken = term.transport().brokenConnections(node);
        term.await(call, judged::complete, cause -> {
            boolean connected = term.transport().brokenConnections(node) == broken
                    && !term.transport().silentPeers().contains(node);
            if (failure.isEmpty() && connected && !(cause instanceof SqlException)) {
                disks.failed(node, fence.incarnation());
            }
            judged.completeExceptionally(cause);
        });
        return judged;
    }

    /** Present if it ended in an epoch that would fail again. */
    Optional<EpochFailure> epochFailure() {
        return epochFailure;
    }

    /** Whether a member turned an order down for want of other nodes, such as those that hold a load's files. */
    boolean lackedNodes() {
        return lackedNodes;
    }

    /** Present if it ended for want of room on a member's disk. */
    Optional<DiskShortage> diskShortage() {
        return diskShortage;
    }

    /** Has each member run an epoch. One that fails and cannot abort it ends the generation at once, as the others wait for it. */
    void run(BiFunction<NodeId, ToWorker.Fence, ToWorker.RunEpoch> request, Consumer<List<ToWorker.EpochReport>> then) {
        var calls = new ArrayList<CompletableFuture<ToWorker.EpochReport>>();
        fences.forEach(
                (node, fence) -> calls.add(term.transport().call(node, ToWorker.RUN, request.apply(node, fence))));
        calls.forEach(call -> proceed(call, ToWorker.RUN.name(), this::noteFailure));
        proceed(Futures.all(calls), ToWorker.RUN.name(), reports -> {
            reports.forEach(this::noteFailure);
            if (failure.isEmpty()) {
                then.accept(reports);
            }
        });
    }

    private void noteFailure(ToWorker.EpochReport report) {
        report.failure().filter(_ -> report.aborted().isEmpty()).ifPresent(reported -> {
            epochFailure = epochFailure.or(report::failure);
            fail(
                    switch (reported) {
                        case EpochFailure.Overrun overrun ->
                            overrun.whyIndivisible().orElse("an epoch had too much to do");
                        case EpochFailure.Thrown thrown -> thrown.exception();
                    });
        });
    }

    /** Does slow work off the loop, which also answers reads and writes. */
    <T> void prepare(Supplier<T> work, Consumer<T> then) {
        proceed(term.inBackground(work), "preparing an order", then);
    }

    /** Appends a step, and goes on only if it took effect. */
    void record(Step step, Runnable then) {
        String name = step.getClass().getSimpleName();
        proceed(term.append(step), name, verdict -> {
            if (verdict.applied()) {
                then.run();
            } else {
                fail(name + " was void");
            }
        });
    }

    /** Appends a step that may find its work already done. Only an unknown outcome ends the generation. */
    void attempt(Step step) {
        proceed(term.append(step), step.getClass().getSimpleName(), _ -> {});
    }

    /** Goes on once some steps have been appended, unless one of them has ended the generation. */
    void await(CompletableFuture<?> steps, Runnable then) {
        proceed(steps, "a step", _ -> {
            if (trouble().isEmpty()) {
                then.run();
            }
        });
    }

    private <T> void proceed(CompletableFuture<T> future, String what, Consumer<T> then) {
        term.await(
                future,
                result -> {
                    if (failure.isEmpty() && !term.hasEnded()) {
                        then.accept(result);
                    }
                },
                cause -> {
                    if (failure.isEmpty()) {
                        diskShortage = DiskShortage.of(cause);
                    }
                    lackedNodes |= failure.isEmpty()
                            && cause instanceof SqlException refusal
                            && refusal.state() == SqlState.CLUSTER_UNAVAILABLE;
                    fail(what + " failed: " + cause);
                });
    }
}
