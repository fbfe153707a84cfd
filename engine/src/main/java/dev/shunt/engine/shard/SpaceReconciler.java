package dev.shunt.engine.shard;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.storage.ShardState;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Makes the stores' own spaces on a shard be those that a program asks for, whichever program they were made for. */
final class SpaceReconciler {
    private final ShardState state;
    private final Program program;
    private final Set<Space> held;

    private SpaceReconciler(ShardState state, Program program) {
        this.state = state;
        this.program = program;
        this.held = new LinkedHashSet<>(state.heldSpaces());
    }

    /** Origins are forked before anything is dropped, as a fork may replace its origin in one step. */
    static void reconcile(ShardState state, Program program) {
        var reconciler = new SpaceReconciler(state, program);
        Set<Space> heldBefore = Set.copyOf(reconciler.held);
        program.stores().forEach(reconciler::establish);
        program.stores().forEach(reconciler::adopt);
        for (StoreNode node : program.stores()) {
            // Only now has its origin inherited from a predecessor.
            if (node.store() instanceof Store.Output output
                    && output.twinOf().isPresent()
                    && !heldBefore.contains(node.space())) {
                ShardChangelog.setPendingApart(state, output.twinOf().get(), output);
            }
        }
        for (Space space : reconciler.held) {
            if (space.equals(Space.of(space.store())) && program.node(space.store()) == null) {
                state.drop(space);
            }
        }
    }

    private void establish(StoreNode node) {
        if (held.add(node.space())) {
            state.put(
                    node.space(),
                    node.store().forkOf().map(origin -> inherit(node, origin)).orElse(Map.of()));
        }
    }

    private Map<String, Trace> inherit(StoreNode fork, StoreId origin) {
        if (program.node(origin) != null) {
            establish(program.node(origin));
        }
        if (!held.contains(Space.of(origin))) {
            throw new IllegalStateException(fork.store().id() + " is a fork of " + origin + ", which the shard lacks");
        }
        return state.traces(Space.of(origin));
    }

    private void adopt(StoreNode node) {
        if (node.store() instanceof Store.Output output) {
            output.predecessor()
                    .filter(old -> program.node(old) == null && held.contains(Space.of(old)))
                    .ifPresent(old -> succeed(output, old));
        }
        Map<String, Trace> found = state.traces(node.space());
        Map<String, Trace> adopted = node.operator().adopt(found);
        if (!adopted.equals(found)) {
            state.put(node.space(), adopted);
        }
    }

    /** In the middle of a large load, an output's twin inherits from that of the old output. If that needed none, the load has not reached it. */
    private void succeed(Store.Output output, StoreId old) {
        for (StoreNode node : program.stores()) {
            if (node.store() instanceof Store.Output twin
                    && twin.twinOf().equals(Optional.of(output.id()))
                    && twin.predecessor().isEmpty()) {
                ShardChangelog.setPendingApart(state, old, twin);
            }
        }
        ShardChangelog.inherit(state, output, old);
    }
}
