package dev.shunt.engine.shard;

import dev.shunt.dataflow.MissedChanges;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BackfillStart;
import dev.shunt.engine.build.BuiltRuns;
import dev.shunt.engine.build.SavedRanges;
import dev.shunt.engine.build.ScanPoint;
import dev.shunt.engine.build.ShardSnapshot;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.operator.StoreOperator;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One backfill on one shard.
 *
 * <p>A store is the sum of its inputs. So it equals what they gave at a snapshot plus all their changes since. From the epoch
 * that takes the snapshot, the changes wait in a buffer. One later epoch <em>attaches</em> the built runs and those of the buffer, on all
 * shards.
 *
 * <p>The snapshot, the buffer and the runs of the saved ranges are all spaces of the shard's state. A shard that is opened again goes
 * on from the very same snapshot with the very same buffer, so the boundary between the two never moves. With no range saved, both
 * are garbage, and the backfill starts anew.
 *
 * <p>A store <em>falls behind</em> if an epoch's writes would be too much for it. Its inputs get no more changes, and a second snapshot keeps
 * their sources as they last saw them. Once what ran has been attached, it waits again, for a {@linkplain Backfill#catchUp catch-up} from there.
 *
 * <p>The backfill of a live store that is behind is a catch-up from the start. Its dataflow names the {@linkplain MissedChanges images} that it goes from, and perhaps to.
 */
public final class ShardBackfill {
    public enum Phase {
        /** Its inputs get no changes, as the snapshot will have them. */
        WAITING,
        RUNNING,
        /** It ran in an earlier generation. Its changes are buffered, but its scans have yet to go on. */
        SUSPENDED,
        ATTACHED
    }

    private static final byte NOTHING_SAVED = 0;
    private static final byte RANGES_SAVED = 1;
    private static final byte IS_ATTACHED = 2;

    // Bits that may be added to the first two, from feature level 5 on.
    private static final int CATCHES_UP = 4;
    private static final int IS_BEHIND = 8;

    /** The cohort of all that are forked anew in one epoch. Afterwards each has one to itself. */
    private static final long FORKED_NOW = Long.MIN_VALUE;

    private final ShardState state;
    private final Space buffer;

    /** While it runs, this stays what it started as, to which its snapshot and its points belong. */
    private Backfill backfill;

    /** As the latest program has it. */
    private Backfill planned;

    /** Whether it has fallen behind since it started, so that its buffer ends there. */
    private boolean behind;

    private Phase phase;
    private long cohort;
    private List<ScanPoint> points;

    /** @param newCohort its {@link BackfillStart#cohort}, unless the state knows it already */
    ShardBackfill(Backfill backfill, ShardState state, long newCohort, Program program) {
        this.backfill = backfill;
        this.state = state;
        buffer = Space.buffer(backfill.store(), String.valueOf(backfill.id().fill()));
        planned = backfill;
        state.note(home(backfill.id())).ifPresentOrElse(this::restore, () -> {
            cohort = backfill.missed().map(missed -> (long) missed.round()).orElse(newCohort);
            heldStores().forEach(store -> state.put(before(store), source(store, MissedChanges::before, program)));
            startAnew();
        });
    }

    /** A source as it stands, or the image that takes its place. */
    private Map<String, Trace> source(
            StoreId store, BiFunction<MissedChanges, StoreId, StoreId> image, Program program) {
        return planned.missed()
                .map(missed -> program.node(store).operator().adopt(state.traces(Space.of(image.apply(missed, store)))))
                .orElseGet(() -> state.traces(Space.of(store)));
    }

    private void startAnew() {
        phase = Phase.WAITING;
        behind = false;
        points = Collections.nCopies(backfill.passes().size(), ScanPoint.START);
        state.drop(home(backfill.id()));
        record(NOTHING_SAVED);
    }

    /** The space that has its record as a note, and the runs of its saved ranges. */
    static Space home(BackfillId id) {
        return Space.frozen(new StoreId(id.store()), String.valueOf(id.fill()));
    }

    private Space before(StoreId store) {
        return ShardSnapshot.beforeSpace(backfill.id(), store);
    }

    private Space snapshot(StoreId store) {
        return ShardSnapshot.nowSpace(backfill.id(), store);
    }

    private Space lastSeen(StoreId store) {
        return Space.frozen(backfill.store(), backfill.id().fill() + " last seen " + store.number());
    }

    public static boolean isOfABackfill(Space space) {
        return space.role() != Space.Role.STATE;
    }

    /** Whether its store has been built, though it may have fallen behind since. */
    public static boolean isAttachedIn(StateReader state, BackfillId id) {
        return state.note(home(id))
                .filter(note -> note[0] == IS_ATTACHED || (note[0] & CATCHES_UP) != 0)
                .isPresent();
    }

    private Stream<StoreId> heldStores() {
        return heldStoresOf(backfill);
    }

    private static Stream<StoreId> heldStoresOf(Backfill backfill) {
        return storesOf(backfill.passes().stream().filter(pass -> !pass.whole()));
    }

    private static Stream<StoreId> sourcesOf(Backfill backfill) {
        return storesOf(backfill.passes().stream());
    }

    private Stream<StoreId> snapshotStores() {
        return Stream.of(
                        sourcesOf(backfill),
                        Stream.of(backfill.store()).filter(_ -> backfill.stopsItsStore()),
                        backfill.further().map(further -> further.origin().store()).stream())
                .flatMap(stores -> stores);
    }

    private static Stream<StoreId> storesOf(Stream<Backfill.Pass> passes) {
        return passes.flatMap(pass -> pass.source().stores()).distinct();
    }

    /** Those that it needs in its present phase. */
    List<Space> spaces() {
        var all = new ArrayList<>(List.of(home(backfill.id())));
        if (phase != Phase.ATTACHED) {
            heldStores().map(this::before).forEach(all::add);
        }
        if (phase == Phase.RUNNING || phase == Phase.SUSPENDED) {
            snapshotStores().map(this::snapshot).forEach(all::add);
            all.add(buffer);
        }
        if (behind) {
            sourcesOf(planned).map(this::lastSeen).forEach(all::add);
        }
        return all;
    }

    BackfillId id() {
        return backfill.id();
    }

    public Phase phase() {
        return phase;
    }

    /** Whether epochs give its inputs their changes, for its buffer or its store. */
    public boolean takesChanges() {
        return phase != Phase.WAITING && !behind;
    }

    /** Whether it has come to where its sources' images stand, or will, and is to go no further. */
    boolean stopsAtImages() {
        return planned.missed().flatMap(MissedChanges::until).isPresent();
    }

    /** Comes before an epoch's writes. The backfills below it must fall behind in the same epoch. */
    void fallBehind() {
        if (phase == Phase.ATTACHED) {
            awaitCatchUp(read(sourcesOf(planned), Space::of));
        } else if (takesChanges()) {
            sourcesOf(planned).forEach(store -> state.put(lastSeen(store), state.traces(Space.of(store))));
            behind = true;
            record(progressIn(state.note(home(id())).orElseThrow()));
        }
    }

    private void awaitCatchUp(Map<StoreId, Map<String, Trace>> lastSeen) {
        backfill = planned.catchUp();
        heldStores().forEach(store -> state.put(before(store), lastSeen.get(store)));
        cohort = ~id().number();
        startAnew();
    }

    public BackfillStart asStart() {
        return new BackfillStart(backfill, phase == Phase.SUSPENDED, forksAnew() ? FORKED_NOW : cohort);
    }

    private boolean forksAnew() {
        return phase == Phase.WAITING && !backfill.origins().isEmpty();
    }

    /** Takes the same backfill from another program. */
    void recompiled(Backfill next) {
        boolean lacksSources = behind
                && !sourcesOf(planned).toList().containsAll(sourcesOf(next).toList());
        planned = next;
        if (phase == Phase.ATTACHED) {
            return;
        }
        Backfill same = backfill.catchesUp() ? next.catchUp() : next;
        if (lacksSources
                || !heldStores().toList().containsAll(heldStoresOf(same).toList())
                || same.stopsItsStore() != backfill.stopsItsStore()
                || !Arrays.equals(
                        same.fills().sorted().toArray(),
                        backfill.fills().sorted().toArray())) {
            throw new IllegalStateException(same.id() + " was changed after it was planned");
        }
        if (phase != Phase.RUNNING) {
            byte[] before = identity();
            backfill = same;
            if (!Arrays.equals(before, identity())) {
                startAnew();
            }
        }
    }

    ShardSnapshot start(Program program) {
        if (forksAnew()) {
            forkAnew(program);
        }
        if (phase == Phase.WAITING) {
            snapshotStores().forEach(store -> state.put(snapshot(store), source(store, MissedChanges::after, program)));
        }
        phase = Phase.RUNNING;
        return new ShardSnapshot(
                read(snapshotStores(), this::snapshot),
                read(heldStores(), this::before),
                saved(),
                state.backfillRuns(),
                state.temporaryRuns());
    }

    /** Leaves its store, and what its held inputs start from, as if the migration began now. */
    private void forkAnew(Program program) {
        Function<StoreId, Map<String, Trace>> atFirst = store -> program.node(store)
                .operator()
                .adopt(state.traces(Space.of(backfill.origins().getOrDefault(store, store))));
        state.put(planned.target().space(), atFirst.apply(backfill.store()));
        heldStores().forEach(store -> state.put(before(store), atFirst.apply(store)));
        cohort = ~id().number();
        record(NOTHING_SAVED);
    }

    private Map<StoreId, Map<String, Trace>> read(Stream<StoreId> stores, Function<StoreId, Space> spaces) {
        var states = new HashMap<StoreId, Map<String, Trace>>();
        stores.forEach(store -> states.put(store, state.traces(spaces.apply(store))));
        return states;
    }

    SavedRanges saved() {
        return new SavedRanges(points, state.traces(home(backfill.id())));
    }

    void save(SavedRanges ranges) {
        state.put(home(backfill.id()), ranges.parts());
        points = ranges.points();
        record(RANGES_SAVED);
    }

    /** Takes an epoch's changes of the inputs that it owes, and returns the ones that the store is to apply now. */
    Map<String, Trace> admit(Map<String, Trace> changes, EpochWrites puts, WorkContext work) {
        if (changes.isEmpty() || phase == Phase.ATTACHED) {
            return changes;
        }
        puts.put(buffer, StoreOperator.sum(state.traces(buffer), changes, work), 0);
        return Map.of();
    }

    /** Returns how many rows the store has gained. */
    long attach(BuiltRuns built, WorkContext work) {
        Space own = planned.target().space();
        Map<String, Trace> buffered = state.traces(buffer);
        try (RunStore runs = state.runs()) {
            Map<String, Trace> filled = built.isWholeState()
                    ? planned.target().operator().adopt(built.traces())
                    : add(state.traces(own), built.traces(), runs, work);
            state.put(own, add(filled, buffered, runs, work));
        }
        Map<StoreId, Map<String, Trace>> lastSeen = behind ? read(sourcesOf(planned), this::lastSeen) : Map.of();
        spaces().forEach(state::drop);
        if (behind) {
            awaitCatchUp(lastSeen);
        } else {
            phase = Phase.ATTACHED;
            record(IS_ATTACHED);
        }
        return built.rows() + BuiltRuns.rowsIn(buffered);
    }

    private Map<String, Trace> add(
            Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        var parts = new HashMap<>(additions);
        parts.values().removeIf(trace -> trace.runs().isEmpty());
        if (parts.isEmpty()) {
            return before;
        }
        StoreOperator.Update update = planned.target().operator().attach(before, parts, runs, work);
        while (update.next() != null) {
            work.check();
        }
        return update.after();
    }

    /** Ranges are of use only to the same inputs, in the same order, over the same stores. */
    private byte[] identity() {
        var out = new ByteWriter();
        out.writeByte(backfill.further().isPresent() ? 2 : backfill.stopsItsStore() ? 1 : 0);
        backfill.inputs().forEach(input -> {
            out.writeInt(input.fill().orElse(-1));
            out.writeVarLong(backfill.passes().indexOf(backfill.passOf(input)));
            input.flow().source().stores().forEach(store -> out.writeInt(store.number()));
        });
        return out.toByteArray();
    }

    private void record(byte progress) {
        var out = new ByteWriter();
        int bits = (backfill.catchesUp() ? CATCHES_UP : 0) | (behind ? IS_BEHIND : 0);
        out.writeByte(progress == IS_ATTACHED ? progress : progress | bits);
        out.writeLong(cohort);
        if (progress == RANGES_SAVED) {
            write(identity(), out);
            for (ScanPoint point : points) {
                write(point.position(), out);
                out.writeVarLong(point.rowsRead());
            }
        }
        state.note(home(backfill.id()), out.toByteArray());
    }

    private static byte progressIn(byte[] note) {
        return (byte) (note[0] & ~(CATCHES_UP | IS_BEHIND));
    }

    private void restore(byte[] note) {
        var in = new ByteReader(note, 1);
        cohort = in.readLong();
        if (note[0] == IS_ATTACHED) {
            phase = Phase.ATTACHED;
            return;
        }
        backfill = (note[0] & CATCHES_UP) != 0 ? planned.catchUp() : planned;
        if (!heldStores().map(this::before).allMatch(state.heldSpaces()::contains)) {
            throw new IllegalStateException(backfill.id() + " was changed after it was planned");
        }
        if (progressIn(note) == RANGES_SAVED && Arrays.equals(read(in), identity())) {
            phase = Phase.SUSPENDED;
            behind = (note[0] & IS_BEHIND) != 0;
            points = new ArrayList<>();
            while (in.hasRemaining()) {
                points.add(new ScanPoint(read(in), in.readVarLong()));
            }
        } else {
            startAnew();
        }
    }

    private static void write(byte[] bytesOrNull, ByteWriter out) {
        out.writeVarLong(bytesOrNull == null ? 0 : bytesOrNull.length + 1);
        if (bytesOrNull != null) {
            out.writeBytes(bytesOrNull);
        }
    }

    private static byte[] read(ByteReader in) {
        int length = in.readVarInt() - 1;
        return length < 0 ? null : in.readBytes(length);
    }
}
