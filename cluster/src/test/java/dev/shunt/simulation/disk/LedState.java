package dev.shunt.simulation.disk;

import dev.shunt.simulation.world.World;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.storage.state.StateResources;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.trace.files.FileRun;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;

/** The real state of a led shard, over files in memory. It counts what it holds, and fails once its replica is taken away. */
final class LedState implements ShardState {
    private final World world;
    private final ShardId shard;
    private final Image start;
    private final MemoryState state;
    private final NavigableMap<Long, Long> writesAtCut = new TreeMap<>();
    private long writes;
    private int openSnapshots;
    private boolean replaced;

    LedState(World world, ShardId shard, Image start, StateResources resources) {
        this.world = world;
        this.shard = shard;
        this.start = start;
        state = start.contents().copy(resources);
        writesAtCut.put(0L, 0L);
    }

    Image cut(CheckpointId parent, CheckpointId checkpoint) {
        writesAtCut.put(checkpoint.number(), writes);
        return new Image(checkpoint, parent, state.copy());
    }

    long writesSince(CheckpointId installed) {
        return isOpen() ? writes - writesAtCut.floorEntry(installed.number()).getValue() : 0;
    }

    int openSnapshots() {
        return openSnapshots;
    }

    boolean isOpen() {
        return state.isOpen();
    }

    boolean awaitsSeal() {
        return state.awaitsSeal();
    }

    /** The replica under it is gone, so its snapshots end too. */
    void replace() {
        close();
        replaced = true;
    }

    @Override
    public SortedSet<Space> heldSpaces() {
        return state.heldSpaces();
    }

    @Override
    public Map<String, Trace> traces(Space space) {
        return state.traces(space);
    }

    @Override
    public Optional<byte[]> note(Space space) {
        return state.note(space);
    }

    @Override
    public void put(Space space, Map<String, Trace> traces) {
        Set<Run> added = runsOf(traces);
        for (Space held : runsOf(state.traces(space)).isEmpty() ? state.heldSpaces() : Set.of(space)) {
            added.removeAll(runsOf(state.traces(held)));
        }
        if (!added.isEmpty()) {
            world.tell(observer -> observer.writing(space.store().number()));
        }
        state.put(space, traces);
        writes += added.stream()
                .filter(run -> !(run instanceof FileRun))
                .mapToLong(Run::rows)
                .sum();
    }

    private static Set<Run> runsOf(Map<String, Trace> traces) {
        var runs = new HashSet<Run>();
        traces.values().forEach(trace -> runs.addAll(trace.runs()));
        return runs;
    }

    @Override
    public void note(Space space, byte[] note) {
        state.note(space, note);
    }

    @Override
    public void drop(Space space) {
        state.drop(space);
    }

    @Override
    public RunStore runs() {
        return state.runs();
    }

    @Override
    public StateSnapshot seal() {
        StateSnapshot snapshot = state.seal();
        if (!start.id().equals(CheckpointId.ORIGIN)) {
            world.tell(observer -> observer.sealed(shard, start.contents(), snapshot));
        }
        openSnapshots++;
        return new Sealed(snapshot);
    }

    @Override
    public void close() {
        state.close();
    }

    private final class Sealed implements StateSnapshot {
        private final StateSnapshot snapshot;

        Sealed(StateSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public SortedSet<Space> heldSpaces() {
            return intact().heldSpaces();
        }

        @Override
        public Map<String, Trace> traces(Space space) {
            return intact().traces(space);
        }

        @Override
        public Optional<byte[]> note(Space space) {
            return intact().note(space);
        }

        @Override
        public void close() {
            openSnapshots--;
            snapshot.close();
        }

        private StateSnapshot intact() {
            if (replaced) {
                throw new StorageException("the replica was replaced");
            }
            return snapshot;
        }
    }
}
