package dev.shunt.replica.local;

import dev.shunt.replica.files.Disk;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.storage.state.Cut;
import dev.shunt.storage.state.FileMaker;
import dev.shunt.storage.state.LeaderState;
import dev.shunt.trace.files.DiskFolder;
import dev.shunt.trace.files.RunFile;
import dev.shunt.work.MergePacing;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's replica. Whatever changes its checkpoints runs in the order of the calls, one at a time. Questions are answered from memory. */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    private final Path folder;
    private final Resources resources;
    private final AtomicInteger repairs = new AtomicInteger();
    private final AtomicInteger discards = new AtomicInteger();
    private final AtomicBoolean deletionQueued = new AtomicBoolean();

    /** Null while there is no folder. */
    private volatile Arrivals arrivals;

    private volatile CompletableFuture<Void> lastDiscard = CompletableFuture.completedFuture(null);
    private volatile boolean lagging;

    /** The last state that was led, which may be closed by now, or null. */
    private volatile LeaderState state;

    /** The newest checkpoint that the log is known to have recorded. */
    private volatile CheckpointId newestRecorded = CheckpointId.ORIGIN;

    private volatile Optional<LastCut> lastCut = Optional.empty();

    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
    private boolean closed;

    private record LastCut(CheckpointId id, Runnable whenRecorded) {}

    public Replica(Path folder, Resources resources) {
        this.folder = folder;
        this.resources = resources;
    }

    /** Takes stock of a folder that an earlier process left. */
    public CompletableFuture<Void> recover() {
        return run(this::open);
    }

    /** Creates the folder if there is none. */
    private Arrivals open() throws IOException {
        if (arrivals == null) {
            Disk.createFolder(folder);
            arrivals = new Arrivals(new ReplicaFiles(new DiskFolder(folder), new Upkeep()));
        }
        return arrivals;
    }

    public Optional<ReplicaFiles> files() {
        return Optional.ofNullable(arrivals).map(Arrivals::files);
    }

    public Path pathOf(String file) {
        return folder.resolve(file);
    }

    public boolean holds(CheckpointId checkpoint) {
        return files().map(files -> files.holds(checkpoint)).orElse(checkpoint.equals(CheckpointId.ORIGIN));
    }

    public boolean lacks(RunFile file) {
        return files().filter(files -> files.has(file)).isEmpty();
    }

    public void markLagging(boolean peerIsBehind) {
        lagging = peerIsBehind;
    }

    /** Whether another replica of the shard is behind or away, so that this one may be the last. */
    public boolean hasPeerBehind() {
        return lagging;
    }

    public boolean isPresent() {
        return arrivals != null;
    }

    /** Whether a whole copy would take the place of anything, sound or not. */
    public boolean hasData() {
        return !holds(CheckpointId.ORIGIN);
    }

    /** What comes during a discard goes into a new folder. */
    public CompletableFuture<Arrivals> arrivals() {
        Arrivals open = lastDiscard.isDone() ? arrivals : null;
        return open == null ? call(this::open) : CompletableFuture.completedFuture(open);
    }

    /** Stages a checkpoint now, or once a repair has brought the files that are missing. Says whether the replica holds it. */
    public CompletableFuture<Boolean> stage(Manifest manifest) {
        return call(() -> {
            if (arrivals != null) {
                arrivals.expect(manifest);
                arrivals.stageComplete(newestRecorded);
            }
            return holds(manifest.id());
        });
    }

    /** Keeps some files of a checkpoint, with its manifest, through a crash. Says whether they are all here. */
    public CompletableFuture<Boolean> stagePart(Manifest manifest, List<RunFile> part) {
        return call(() -> {
            if (arrivals == null || !part.stream().allMatch(arrivals.files()::has)) {
                return false;
            }
            arrivals.files().stagePart(manifest);
            return true;
        });
    }

    public boolean expectsAnyAfter(CheckpointId checkpoint) {
        Arrivals open = arrivals;
        return open != null
                && (open.awaitsCheckpoint()
                        || open.expected().stream().anyMatch(manifest -> checkpoint.precedes(manifest.id())));
    }

    public CompletableFuture<Void> install(CheckpointId recorded) {
        learn(recorded);
        lastCut.filter(cut -> !recorded.precedes(cut.id)).ifPresent(cut -> cut.whenRecorded.run());
        return run(() -> {
            if (arrivals != null) {
                resources.beforeInstall().run();
                arrivals.files().install(recorded);
                arrivals.stageComplete(newestRecorded);
            }
        });
    }

    private synchronized void learn(CheckpointId recorded) {
        if (newestRecorded.precedes(recorded)) {
            newestRecorded = recorded;
        }
    }

    /** @param sender flushes a new file, and sends it to the followers */
    public CompletableFuture<ShardState> lead(
            CheckpointId recorded, BiFunction<ReplicaFiles, RunFile, CompletableFuture<?>> sender) {
        learn(recorded);
        return call(() -> {
            closeState();
            resources.beforeInstall().run();
            if (!holds(recorded) || !open().files().install(recorded)) {
                throw new StorageException(folder + " does not hold " + recorded);
            }
            arrivals.keepAheadOnly(Set.of());
            ReplicaFiles files = arrivals.files();
            // Several nodes may lead from one checkpoint, and a deposed one may still be writing.
            String prefix = recorded.number() + "-"
                    + Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), Character.MAX_RADIX);
            state = new LeaderState(
                    new FileMaker(files, prefix, resources.format(), file -> sender.apply(files, file)),
                    resources.states());
            return state;
        });
    }

    public Cut cut(CheckpointId parent, CheckpointId checkpoint) {
        LeaderState led = state;
        if (led == null) {
            throw new StorageException(folder + " is not led by this node");
        }
        lastCut = Optional.of(new LastCut(checkpoint, MergePacing.OF_NODE.cutting()));
        return led.cut(parent, checkpoint);
    }

    public boolean awaitsSeal() {
        LeaderState led = state;
        return led != null && led.awaitsSeal();
    }

    /** Shows the files and all known manifests, while no file is being deleted. Fails if there is no folder. */
    public <T> CompletableFuture<T> inspect(BiFunction<ReplicaFiles, List<Manifest>, T> inspector) {
        return call(() -> {
            ReplicaFiles files = files().orElseThrow(() -> new StorageException("There is no replica in " + folder));
            return inspector.apply(
                    files,
                    Stream.concat(files.manifests().stream(), arrivals.expected().stream())
                            .toList());
        });
    }

    private boolean hasDamage() {
        return files().filter(ReplicaFiles::hasDamage).isPresent();
    }

    public CheckpointId newestRecorded() {
        return newestRecorded;
    }

    /** Reads again whatever was found damaged, unless a copy is on its way, and uses what is sound after all. */
    public CompletableFuture<Void> retry() {
        return run(() -> {
            if (repairs.get() == 0 && hasDamage()) {
                arrivals.files().retry();
                arrivals.stageComplete(newestRecorded);
            }
        });
    }

    public Repair beginRepair() {
        return new Repair();
    }

    public CompletableFuture<Void> discard() {
        discards.incrementAndGet();
        lastDiscard = run(() -> {
            closeFolder();
            try {
                if (Files.exists(folder)) {
                    resources.scratch().discard(folder);
                }
            } finally {
                if (Files.exists(folder)) {
                    open();
                }
            }
        });
        return lastDiscard.copy();
    }

    public CompletableFuture<Void> close() {
        return run(() -> {
            closed = true;
            closeFolder();
        });
    }

    private void closeFolder() {
        closeState();
        files().ifPresent(files -> files.checked().folder().close());
        arrivals = null;
    }

    private void closeState() {
        if (state != null) {
            state.close();
            state = null;
        }
    }

    private CompletableFuture<Void> run(Task task) {
        return call(() -> {
            task.run();
            return null;
        });
    }

    private synchronized <T> CompletableFuture<T> call(Callable<T> task) {
        CompletableFuture<T> result = Resources.submitAfter(
                lastTask,
                () -> {
                    if (closed) {
                        throw new StorageException(folder + " is closed");
                    }
                    if (state != null && !state.isOpen()) {
                        // This reference would keep its runs on the heap.
                        state = null;
                    }
                    return task.call();
                },
                resources.disk());
        lastTask = result;
        // A caller that cancels its future, or lets it time out, must not start the next task early.
        return result.copy();
    }

    private interface Task {
        void run() throws IOException;
    }

    private final class Upkeep implements ReplicaFiles.Listener {
        @Override
        public void damaged(WorkFailure.DamagedFile damage) {
            LOG.error("The replica is damaged. It is kept, but not used. In {}: {}", folder, damage.getMessage());
            LeaderState led = state;
            if (led != null) {
                var _ = run(led::close);
            }
        }

        /** If it fails, the next install tries again. */
        @Override
        public void unpinned() {
            if (!deletionQueued.getAndSet(true)) {
                var _ = run(() -> {
                    deletionQueued.set(false);
                    files().ifPresent(ReplicaFiles::deleteUnused);
                });
            }
        }
    }

    /** One attempt to bring the replica up to date from elsewhere. Its methods block. */
    public final class Repair implements AutoCloseable {
        private final int discardsAtStart = discards.get();
        private final CheckpointId recordedAtStart = newestRecorded;

        private Repair() {
            repairs.incrementAndGet();
        }

        /** Damage seldom comes alone, so if there is any, this reads all other files. */
        public void findAllDamage() {
            files().filter(ReplicaFiles::hasDamage)
                    .ifPresent(files -> files.soundFiles().forEach(files::verify));
        }

        /**
         * Fetches what the replica lacks of some checkpoints, and stages them.
         *
         * @param recorded one that the log has recorded, which is installed. There may be a later one by now, but a slow node
         *     would never have all files for that.
         */
        public void copy(
                List<Manifest> manifests, CheckpointId recorded, Function<RunFile, ReplicaFiles.Source> sources)
                throws IOException, InterruptedException, ExecutionException {
            if (hasDamage()
                    && manifests.stream().allMatch(manifest -> manifest.id().precedes(recordedAtStart))) {
                throw new StorageException("The copy is too old to replace the damaged replica in " + folder);
            }
            Arrivals target = call(this::openUnlessDiscarded).get();
            ReplicaFiles files = target.files();
            CheckpointId installed = files.installed().orElse(Manifest.ORIGIN).id();
            List<Manifest> wanted = manifests.stream()
                    .filter(manifest -> !manifest.id().precedes(installed))
                    .toList();
            wanted.forEach(target::expect);
            try (var _ = files.pin(Manifest.filesOf(wanted))) {
                for (RunFile file : Manifest.filesOf(wanted)) {
                    target.fetch(file, sources.apply(file));
                }
                run(() -> finish(wanted, recorded)).get();
            }
        }

        private void finish(List<Manifest> manifests, CheckpointId recorded) throws IOException {
            manifests.forEach(openUnlessDiscarded()::expect);
            arrivals.stageComplete(newestRecorded);
            // What a damaged manifest named gives way only to a checkpoint that is known to be no older.
            if (!hasDamage() || !recorded.precedes(recordedAtStart)) {
                arrivals.files().install(recorded);
            }
        }

        private Arrivals openUnlessDiscarded() throws IOException {
            if (discards.get() != discardsAtStart) {
                throw new StorageException(folder + " was discarded during its repair");
            }
            return open();
        }

        @Override
        public void close() {
            repairs.decrementAndGet();
        }
    }
}
