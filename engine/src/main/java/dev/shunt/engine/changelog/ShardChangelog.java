package dev.shunt.engine.changelog;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.codec.Codec;
import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.output.OutputOperator;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.value.Lists;
import dev.shunt.value.LongForm;
import dev.shunt.value.Since;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One shard's part of a changelog: segments, each a trace in the output's space, which its note lists.
 *
 * <p>Few changes are copied into a segment with others, behind their point, version and sign. Many, as from a swap or a load, stay the
 * runs that they are, and become a segment by themselves. A segment is dropped whole, once its last change is old enough.
 */
public final class ShardChangelog {
    /** The point, the version and the sign. */
    static final int STAMP_COLUMNS = 3;

    /** So at most an eighth more is kept than was asked for. */
    private static final int SEGMENTS = 8;

    private static final long MOST_COPIED_BYTES = 4 << 20;

    /** At the least, as it goes on from the time in milliseconds. It may have given up changes that were delivered, so the changelog takes a new id. */
    private static final long GENERATIONS_THAT_A_VOUCH_SKIPS = 1_000;

    /**
     * @param checkpoint that of the newest stamp
     * @param grantedFrom for each grantee of the view, the first of the stamps at which they have been one without a break
     */
    public record Head(Changelog.Bounds bounds, CheckpointId checkpoint, Map<String, ChangePosition> grantedFrom) {
        public Optional<Changelog.Bounds> boundsFor(Set<String> grantees) {
            return grantees.stream()
                    .flatMap(grantee -> Stream.ofNullable(grantedFrom.get(grantee)))
                    .min(Comparator.naturalOrder())
                    .map(first -> bounds.oldest().covers(first)
                            ? bounds
                            : new Changelog.Bounds(bounds.id(), first, bounds.newest()));
        }

        /** Shards are stamped together, but each drops its own segments. */
        public Head and(Head other) {
            return bounds.oldest().covers(other.bounds.oldest()) ? this : other;
        }

        /** Whether no replay can undo it, if it was read in this generation. One of an earlier generation has come from a checkpoint. */
        public boolean isFinal(long generation, CheckpointId recorded) {
            return checkpoint.generation() < generation
                    || (recorded.generation() == generation && !recorded.precedes(checkpoint));
        }
    }

    /** @param bulk whether it has one position, and its rows no stamp columns */
    record Segment(String trace, boolean bulk, ChangePosition last, long firstMillis, long lastMillis) {}

    /**
     * The time by which changes age: the sum of what each generation has run, up to its last stamp. No wall clock can advance it.
     *
     * @param generationBeganAt its reading when the generation of the last stamp began
     */
    record Clock(long millis, long generationBeganAt) {}

    /** Without a clock, the segments have times of day. */
    record Note(Head head, List<Segment> segments, @Since(5) Optional<Clock> clock) {}

    private final Store.Output output;
    private final OutputOperator operator;
    private final Map<String, Trace> traces;
    private final Optional<Head> head;
    private final Optional<Clock> clock;
    private final List<Segment> segments;

    public ShardChangelog(StateReader state, Store.Output output) {
        this.output = output;
        operator = new OutputOperator(output);
        traces = new HashMap<>(state.traces(Space.of(output.id())));
        Optional<Note> note = state.note(Space.of(output.id())).map(bytes -> Codec.decode(bytes, Note.class));
        head = note.map(Note::head);
        clock = note.flatMap(Note::clock);
        segments = new ArrayList<>(note.map(Note::segments).orElse(List.of()));
    }

    /** Gives an output all that its predecessor has. Its own rows are the difference of the two, and join the changes that have no position. */
    public static void inherit(ShardState state, Store.Output output, StoreId predecessor) {
        Space own = Space.of(output.id());
        var traces = new HashMap<>(state.traces(Space.of(predecessor)));
        state.traces(own).forEach((name, trace) -> traces.merge(name, trace, ShardChangelog::sum));
        state.put(own, traces);
        state.note(Space.of(predecessor)).ifPresent(note -> state.note(own, note));
    }

    /** Empty before the first stamp. */
    public Optional<Head> head() {
        return head;
    }

    List<Segment> segments() {
        return segments;
    }

    Trace trace(String name) {
        return operator.trace(traces, name);
    }

    /** For an output whose pending changes have no part of a large load, and are to be stamped from this twin. */
    public static void setPendingApart(ShardState state, StoreId output, Store.Output twin) {
        var operator = new OutputOperator(twin);
        Space origin = Space.of(output);
        var traces = new HashMap<>(state.traces(origin));
        Trace pending = traces.remove(operator.pendingPart());
        if (pending != null) {
            traces.merge(OutputOperator.BEFORE_LOAD, pending, ShardChangelog::sum);
            state.put(origin, traces);
        }
    }

    private static Trace sum(Trace older, Trace newer) {
        return new Trace(older.shape(), Lists.concatenate(older.runs(), newer.runs()));
    }

    /** Writes to the state that this was read from. */
    public void stamp(Stamp stamp, ShardState state, WorkContext work) {
        if (advances(stamp)) {
            Trace pending = trace(operator.pendingPart());
            traces.remove(operator.pendingPart());
            place(pending, stamp, work);
        }
        moveHead(stamp, state);
    }

    /**
     * The same in the middle of a large load, for the changes that the twin has gathered. The output has been fed them too, so they are
     * retracted from its pending ones. When the load has ended, those are what it changes in the view that subscribers have by then.
     */
    public void stampFrom(StoreId twin, Stamp stamp, ShardState state, WorkContext work) {
        try (RunStore runs = state.runs()) {
            boolean advances = advances(stamp);
            if (advances) {
                Trace gathered = operator.trace(state.traces(Space.of(twin)), operator.pendingPart());
                retractFromPending(gathered, runs, work);
                place(gathered, stamp, work);
            }
            moveHead(stamp, state);
            if (advances) {
                state.put(Space.of(twin), Map.of());
            }
        }
    }

    private boolean advances(Stamp stamp) {
        return head.map(old -> !old.bounds.newest().equals(stamp.position())).orElse(true);
    }

    private void retractFromPending(Trace changes, RunStore runs, WorkContext work) {
        BatchCursor cursor = changes.read(List.of(PositionRange.ALL), new BitSet(), work);
        RunStore.Output run = null;
        for (WeightedBatch rows = cursor.next(); rows != null; rows = cursor.next()) {
            if (rows.size() > 0) {
                run = run == null ? runs.create(changes.shape(), work) : run;
                long[] opposite = Arrays.stream(rows.weights(), 0, rows.size())
                        .map(Math::negateExact)
                        .toArray();
                run.add(new WeightedBatch(rows.columns(), opposite, rows.size()));
            }
        }
        if (run != null) {
            traces.put(operator.pendingPart(), trace(operator.pendingPart()).attach(run.finish()));
        }
    }

    /** What comes before the first stamp is no change, but where the changelog begins. */
    private void place(Trace latest, Stamp stamp, WorkContext work) {
        Trace changes = sum(trace(OutputOperator.BEFORE_LOAD), latest);
        traces.remove(OutputOperator.BEFORE_LOAD);
        if (changes.storedRows() > 0) {
            traces.put(OutputOperator.STAMPED, trace(OutputOperator.STAMPED).plus(changes, work));
            if (head.isPresent()) {
                append(changes, stamp, timeOf(stamp), work);
            }
        }
    }

    private void moveHead(Stamp stamp, ShardState state) {
        ChangePosition oldest = head.map(old -> old.bounds.oldest()).orElse(stamp.position());
        Optional<Clock> nextClock = clockAt(stamp);
        long now = timeOf(stamp);
        if (clock.isPresent() != nextClock.isPresent()) {
            // Nobody knows whether those times of day were right.
            segments.replaceAll(old -> new Segment(old.trace, old.bulk, old.last, now, now));
        }
        while (!segments.isEmpty() && now - segments.getFirst().lastMillis > output.keptMillis()) {
            Segment expired = segments.removeFirst();
            traces.remove(expired.trace);
            oldest = expired.last;
        }
        long id = head.filter(old ->
                        stamp.checkpoint().generation() - old.checkpoint.generation() < GENERATIONS_THAT_A_VOUCH_SKIPS)
                .map(old -> old.bounds.id())
                .orElse(stamp.newIdOf(output.id()));
        Map<String, ChangePosition> earlier = head.map(Head::grantedFrom).orElse(Map.of());
        var grantedFrom = new TreeMap<String, ChangePosition>();
        stamp.readers()
                .getOrDefault(output.id(), List.of())
                .forEach(grantee -> grantedFrom.put(grantee, earlier.getOrDefault(grantee, stamp.position())));
        var next = new Head(new Changelog.Bounds(id, oldest, stamp.position()), stamp.checkpoint(), grantedFrom);
        state.put(Space.of(output.id()), traces);
        state.note(Space.of(output.id()), Codec.encode(new Note(next, segments, nextClock)));
    }

    private long timeOf(Stamp stamp) {
        return clockAt(stamp).map(Clock::millis).orElse(stamp.atMillis());
    }

    private Optional<Clock> clockAt(Stamp stamp) {
        long beganAt = clock.map(last -> head.orElseThrow().checkpoint.generation()
                                == stamp.checkpoint().generation()
                        ? last.generationBeganAt
                        : last.millis)
                .orElse(0L);
        return stamp.generationMillis().map(millis -> new Clock(beganAt + millis, beganAt));
    }

    private void append(Trace changes, Stamp stamp, long now, WorkContext work) {
        String name = "changes from " + stamp.position();
        if (changes.storedRows() > work.sizes().bufferRows()
                || changes.runs().stream().mapToLong(Run::bytes).sum() > MOST_COPIED_BYTES) {
            traces.put(name, changes);
            segments.add(new Segment(name, true, stamp.position(), now, now));
            return;
        }
        List<WeightedBatch> batches =
                changes.read(List.of(PositionRange.ALL), new BitSet(), work).toList();
        if (batches.isEmpty()) {
            return;
        }
        BatchShape shape =
                OutputOperator.shapeOf(STAMP_COLUMNS + output.fields().size());
        Run run = Run.onHeap(
                shape,
                Stream.of(-1, 1)
                        .flatMap(sign -> batches.stream().map(rows -> stamped(rows, stamp.position(), sign)))
                        .filter(rows -> rows.size() > 0)
                        .toList(),
                work);
        boolean joinsLast = !segments.isEmpty()
                && !segments.getLast().bulk
                && now - segments.getLast().firstMillis < output.keptMillis() / SEGMENTS;
        Segment open = joinsLast ? segments.removeLast() : new Segment(name, false, stamp.position(), now, now);
        traces.put(
                open.trace, traces.getOrDefault(open.trace, Trace.empty(shape)).attach(run));
        segments.add(new Segment(open.trace, false, stamp.position(), open.firstMillis, now));
    }

    /** Those of one sign. Their weights become positive, or merges would be run in the hope that they cancel. */
    private static WeightedBatch stamped(WeightedBatch all, ChangePosition position, int sign) {
        WeightedBatch rows = all.whereWeight(weight -> Long.signum(weight) == sign);
        Stream<Vector> stamp = LongStream.of(position.point(), position.version(), sign)
                .mapToObj(value -> {
                    var values = new long[rows.size()];
                    Arrays.fill(values, value);
                    return new Vector.Longs(LongForm.INTEGER, values, null);
                });
        return new WeightedBatch(
                Stream.concat(stamp, Stream.of(rows.columns())).toArray(Vector[]::new),
                Arrays.stream(rows.weights(), 0, rows.size()).map(Math::abs).toArray(),
                rows.size());
    }
}
