package dev.shunt.storage.state;

import dev.shunt.batch.Sizes;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.RunFile;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;

/**
 * A led shard. While one thread works on it as a {@link ShardState}, any other may call {@link #cut} and {@link #close}. It has no
 * thread or clock of its own, and nothing waits for the disk under its lock.
 */
public class LeaderState implements ShardState {
    private final FileMaker files;
    private final StateResources resources;
    private final WorkContext work;
    private final FileUsage usage;
    private final FileMerges merges;
    private final HeapAccount heap;
    private final Map<Space, SpaceContents> spaces = new LinkedHashMap<>();
    private final Set<Space> written = new LinkedHashSet<>();
    private final Set<SpillingRuns> openRuns = ConcurrentHashMap.newKeySet();
    private final List<Cut.Filed> filed = new ArrayList<>();

    /** Null if a space has come or gone since it was made. */
    private SortedSet<Space> names;

    private long heapBytes;
    private Seal seal;
    private SavedSpaces saved;

    /** Null before the first. */
    private Cut cut;

    /** The runs on the heap that a checkpoint is writing. Merged with later ones, their rows would be written twice. */
    private Set<Run> cutRuns = Set.of();

    private volatile boolean filedMuch;
    private volatile boolean closed;

    /** Opens the installed checkpoint. */
    public LeaderState(FileMaker files, StateResources resources) {
        this.files = files;
        this.resources = resources;
        work = resources.newWork();
        usage = new FileUsage(files.replica());
        merges = new FileMerges(files, resources, usage);
        heap = new HeapAccount(resources);
        saved = SavedSpaces.read(
                files.replica().installed().orElseThrow(), files.replica().checked());
        saved.spaces().forEach(this::set);
        publish();
    }

    @Override
    public final SortedSet<Space> heldSpaces() {
        checkOpen();
        if (names == null) {
            names = Collections.unmodifiableSortedSet(new TreeSet<>(spaces.keySet()));
        }
        return names;
    }

    @Override
    public Map<String, Trace> traces(Space space) {
        return contentsOf(space).traces();
    }

    @Override
    public Optional<byte[]> note(Space space) {
        return contentsOf(space).note();
    }

    private SpaceContents contentsOf(Space space) {
        checkOpen();
        return spaces.getOrDefault(space, SpaceContents.NONE);
    }

    @Override
    public synchronized void put(Space space, Map<String, Trace> traces) {
        set(space, new SpaceContents(new TreeMap<>(traces), note(space)));
    }

    @Override
    public synchronized void note(Space space, byte[] note) {
        set(space, new SpaceContents(traces(space), Optional.of(note)));
    }

    @Override
    public synchronized void drop(Space space) {
        checkOpen();
        if (spaces.containsKey(space)) {
            set(space, SpaceContents.NONE);
            spaces.remove(space);
            names = null;
        }
    }

    private void set(Space space, SpaceContents contents) {
        SpaceContents before = spaces.put(space, contents);
        if (before == null) {
            before = SpaceContents.NONE;
            names = null;
        }
        written.add(space);
        heapBytes += contents.heapBytes() - before.heapBytes();
        if (!contents.filed().equals(before.filed())) {
            usage.replace(space, before.filed(), contents.filed());
            merges.reconsider(space);
        }
    }

    @Override
    public RunStore runs() {
        return openRuns(resources::checkRoomForTheLog, _ -> {}, FileMaker.Use.STATE);
    }

    @Override
    public RunStore backfillRuns() {
        return openRuns(
                resources.checkOfRoomForWriters(), resources.backfillBytes()::addAndGet, FileMaker.Use.BACKFILL);
    }

    @Override
    public RunStore temporaryRuns() {
        return openRuns(
                resources.checkOfRoomForWriters(), resources.backfillBytes()::addAndGet, FileMaker.Use.TEMPORARY);
    }

    private synchronized RunStore openRuns(CheckedFiles.Action checkRoom, LongConsumer onGrowth, FileMaker.Use use) {
        checkOpen();
        var runs = new SpillingRuns(files, checkRoom, onGrowth, use, openRuns::remove);
        openRuns.add(runs);
        return runs;
    }

    @Override
    public synchronized StateSnapshot seal() {
        checkOpen();
        for (Cut.Filed each : filed) {
            replace(each.replacements(), (_, contents) -> !contents.onHeap().isEmpty());
        }
        filed.clear();
        filedMuch = false;
        // A merge may have begun before a space was frozen, whose readers rely on its very runs. It is done again
        // later:
        // if only the other holders took it, a fork that is made from that space would share nothing with its origin.
        merges.collect(
                spaces.keySet(),
                results -> replace(
                        results.sparing(usage::isFrozen),
                        (_, contents) -> !contents.filed().isEmpty()));
        List.copyOf(written).forEach(this::mergeOnHeap);
        merges.start(spaces);
        if (!written.isEmpty()) {
            publish();
        }
        return new SealSnapshot(seal, heap.sealed(heapBytes, !cutRuns.isEmpty()));
    }

    private void replace(Replacements replacements, BiPredicate<Space, SpaceContents> mayFit) {
        for (Map.Entry<Space, SpaceContents> each : spaces.entrySet()) {
            SpaceContents next = mayFit.test(each.getKey(), each.getValue())
                    ? replacements.applyTo(each.getValue())
                    : each.getValue();
            if (!next.equals(each.getValue())) {
                set(each.getKey(), next);
            }
        }
    }

    /** A large run is left to the checkpoint, so that no epoch waits for it. */
    private void mergeOnHeap(Space space) {
        SpaceContents contents = contentsOf(space);
        if (contents.onHeap().size() < 2) {
            return;
        }
        Sizes sizes = resources.sizes();
        List<Merge> due = MergePolicy.due(
                space,
                contents,
                run -> run.parts().getFirst() instanceof FileRun
                                || run.rows() > sizes.bufferRows()
                                || cutRuns.contains(run)
                        ? MergePolicy.LEFT_ALONE
                        : 1,
                sizes.mergedRuns(),
                sizes.blockRows() / 16);
        due.removeIf(merge -> !MergePolicy.paysOnHeap(merge.runs(), sizes.mergedRuns()));
        if (!due.isEmpty()) {
            set(
                    space,
                    new Replacements(
                                    due,
                                    due.stream()
                                            .map(merge -> merge.onHeap(work))
                                            .toList())
                            .applyTo(contents));
        }
    }

    private void publish() {
        Seal before = seal;
        boolean sameFiles = !usage.haveFilesChanged();
        List<RunFile> used = sameFiles ? before.files() : usage.files();
        seal = new Seal(
                new LinkedHashMap<>(spaces),
                heldSpaces(),
                used,
                sameFiles ? before.pin().share() : files.replica().pin(used));
        if (before != null) {
            before.pin().close();
        }
        usage.releaseUnused();
        written.clear();
    }

    /** The shard at its last seal. Asked again for the same checkpoint, it gives the same. */
    public synchronized Cut cut(CheckpointId parent, CheckpointId checkpoint) {
        checkOpen();
        Optional<Cut> before = Optional.ofNullable(cut);
        if (before.filter(last -> last.id().equals(checkpoint)).isPresent()) {
            return cut;
        }
        if (cut != null) {
            saved = cut.saved().orElseThrow(() -> new StorageException(cut.id() + " has not been written"));
        }
        if (!saved.manifest().id().equals(parent)) {
            throw new StorageException(
                    "The last checkpoint of this state is " + saved.manifest().id() + ", and not " + parent);
        }
        HeapAccount.Span span = heap.cut();
        cut = new Cut(
                checkpoint, saved, seal, List.copyOf(filed), files, resources.newWork(), runs -> onFiled(runs, span));
        cutRuns = cut.heapRuns();
        filed.forEach(each -> each.replacements().inputs().forEach(cutRuns::remove));
        before.ifPresent(Cut::release);
        return cut;
    }

    private synchronized void onFiled(Cut.Filed runs, HeapAccount.Span span) {
        filed.add(runs);
        filedMuch |= cutRuns.stream().mapToLong(Run::heapBytes).sum() > resources.smallBytes() / 16;
        cutRuns = Set.of();
        span.saved();
    }

    /** Whether a merge or a large checkpoint has ended, so that a seal would free something even if nothing is written. */
    public boolean awaitsSeal() {
        return !closed && (filedMuch || merges.hasResults());
    }

    public boolean isOpen() {
        return !closed;
    }

    private void checkOpen() {
        if (closed) {
            throw new StorageException("The shard is no longer led here");
        }
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            merges.close();
            Optional.ofNullable(cut).ifPresent(Cut::release);
            usage.close();
            seal.pin().close();
            heap.close();
            List.copyOf(openRuns).forEach(SpillingRuns::close);
        }
    }
}
