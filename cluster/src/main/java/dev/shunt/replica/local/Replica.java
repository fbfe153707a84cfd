package dev.shunt.replica.local;

import dev.shunt.replica.files.Disk;
import dev.shunt.replica.files.Scratch;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.ShardDatabase;
import dev.shunt.storage.state.Cut;
import dev.shunt.storage.state.LeaderState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's replica. Whatever changes it runs in the order of the calls, one at a time, and then publishes what the
 * replica holds, so that questions are answered from memory.
 */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    /** A copy that is begun now starts at about the recorded checkpoint, so older staged files are of no use to it. */
    private static final int KEPT_WHILE_BEHIND = 8;
    /** An hour's worth. A copy that takes longer must be made again. */
    private static final int KEPT_DURING_REPAIR = 2000;

    private static final Duration REOPEN_INTERVAL = Duration.ofSeconds(1);

    private final Path folder;
    private final Resources resources;
    private final DatabaseSlot slot;
    private final StagedFiles staged;
    private final InstalledFiles installed;
    private final AtomicInteger repairs = new AtomicInteger();
    private final AtomicInteger discards = new AtomicInteger();

    private volatile Holdings holdings = Holdings.NOTHING;
    private volatile boolean present;
    private volatile boolean keepsInstalledFiles;
    /** The last state that was led, which may be closed by now, or null. */
    private volatile LeaderState state;

    /** The newest checkpoint that the log is known to have recorded. */
    private volatile CheckpointId newestRecorded = CheckpointId.ORIGIN;

    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
    private boolean closed;
    private boolean reopening;

    public Replica(Path folder, Resources resources) {
        this.folder = folder;
        this.resources = resources;
        this.slot = new DatabaseSlot(folder, resources, this::onDamage);
        this.staged = new StagedFiles(folder);
        this.installed = new InstalledFiles(resources.scratch());
    }

    /** Takes stock of a folder that an earlier process left. */
    public CompletableFuture<Void> recover() {
        return run(() -> {
            slot.open();
            staged.recover();
        });
    }

    public boolean holds(CheckpointId checkpoint) {
        return !slot.isDamaged() && holdings.pathTo(checkpoint).isPresent();
    }

    /** Once the tasks before it have ended, and any damage has been dealt with. */
    public CompletableFuture<Holdings> holdings() {
        return call(this::currentHoldings);
    }

    public void keepInstalledFiles(boolean keep) {
        if (keepsInstalledFiles != keep) {
            keepsInstalledFiles = keep;
            var _ = run(() -> {});
        }
    }

    /** Whether another replica of the shard is behind or away, so that this one may be the last. */
    public boolean hasPeerBehind() {
        return keepsInstalledFiles;
    }

    public boolean isPresent() {
        return present;
    }

    /** Whether a whole copy would take the place of anything, sound or not. */
    public boolean hasDatabase() {
        return slot.isDamaged() || !holdings.installed().equals(CheckpointId.ORIGIN);
    }

    /** Moves a flushed checkpoint file in from a scratch folder. */
    public CompletableFuture<Void> stage(StagedFile file, Path fromFolder) {
        return run(() -> staged.add(file, fromFolder));
    }

    public CompletableFuture<Void> install(CheckpointId recorded) {
        learn(recorded);
        return run(() -> {
            try {
                advanceTo(recorded);
            } catch (StorageException e) {
                if (!e.isDamage()) {
                    throw e;
                }
            }
            Holdings now = currentHoldings();
            boolean mending = repairs.get() > 0 || hasDamage();
            for (StagedFile file : Stream.concat(now.staged().values().stream(), staged.damaged().stream())
                    .toList()) {
                if (now.isNeedless(file, recorded, mending ? KEPT_DURING_REPAIR : KEPT_WHILE_BEHIND)) {
                    staged.remove(file);
                }
            }
        });
    }

    private synchronized void learn(CheckpointId recorded) {
        if (newestRecorded.precedes(recorded)) {
            newestRecorded = recorded;
        }
    }

    public CompletableFuture<ShardState> lead(CheckpointId recorded) {
        learn(recorded);
        return call(() -> {
            closeState();
            if (!advanceTo(recorded)) {
                throw new StorageException(folder + " is at " + slot.checkpoint() + " and does not hold " + recorded);
            }
            state = new LeaderState(slot.get().version(), resources.memory());
            return state;
        });
    }

    /** Returns whether the replica is at the checkpoint afterwards. */
    private boolean advanceTo(CheckpointId recorded) throws IOException {
        slot.open();
        if (slot.isDamaged()) {
            // It gives way only to files that lead from the empty state to all that it held.
            if (recorded.precedes(newestRecorded) || !reaches(CheckpointId.ORIGIN, recorded)) {
                return false;
            }
            closeState();
            slot.replaceWithEmpty();
        }
        Optional<List<StagedFile>> path = currentHoldings().pathTo(recorded);
        for (StagedFile file : path.orElse(List.of())) {
            if (!staged.verify(file)) {
                return false;
            }
            keepForOthers(file);
            ingest(file);
            staged.remove(file);
            if (isLed()) {
                state.installed(slot.get().version());
            }
        }
        return path.isPresent();
    }

    /** Whether sound staged files lead from one checkpoint to another. */
    private boolean reaches(CheckpointId from, CheckpointId to) {
        return new Holdings(from, staged.byId())
                .pathTo(to)
                .filter(files -> files.stream().allMatch(staged::verify))
                .isPresent();
    }

    /** Beyond half the replica's size, a whole copy costs little more than the files would. */
    private void keepForOthers(StagedFile file) {
        if (keepsInstalledFiles) {
            try {
                installed.add(
                        file,
                        folder,
                        Math.min(Disk.size(folder) / 2, folder.toFile().getUsableSpace() / 4));
            } catch (IOException e) {
                LOG.debug("Cannot keep {}", file.in(folder), e);
                installed.clear();
            }
        }
    }

    private void ingest(StagedFile file) throws IOException {
        try {
            slot.get().ingest(file.in(folder));
        } catch (StorageException e) {
            // After some failures, such as a full disk, RocksDB refuses all changes until it is opened again.
            if (!e.isDamage() && !isLed()) {
                slot.close();
                slot.open();
            }
            throw e;
        }
        if (!slot.checkpoint().equals(file.id())) {
            CheckpointId found = slot.checkpoint();
            closeState();
            slot.discard();
            throw new StorageException(file.in(folder) + " held " + found + ", so the replica is discarded");
        }
    }

    public Cut cut(CheckpointId parent, CheckpointId checkpoint) {
        LeaderState led = state;
        if (led == null) {
            throw new StorageException(folder + " is not led by this node");
        }
        return led.cut(parent, checkpoint);
    }

    /** Links what another replica lacks into a new folder: checkpoint files if they do, and otherwise the database too. */
    public CompletableFuture<Export> export(Path target, Holdings other) {
        return call(() -> {
            if (!present) {
                throw new StorageException("There is no replica in " + folder);
            }
            slot.open();
            if (slot.isDamaged()) {
                throw new StorageException("The replica in " + folder + " is damaged");
            }
            boolean whole = !installed.linkInto(target, other, slot.checkpoint());
            if (whole) {
                slot.get().export(target);
            }
            staged.linkInto(target, other);
            return new Export(slot.checkpoint(), whole);
        });
    }

    /** Moves up to a recorded checkpoint, and reads all that it holds there. */
    public CompletableFuture<String> digest(CheckpointId recorded) {
        return call(() -> databaseAt(recorded).digest());
    }

    public CompletableFuture<Boolean> isEmpty(CheckpointId recorded) {
        return call(() -> databaseAt(recorded).isEmpty());
    }

    /** Links the database as it is at a recorded checkpoint into a new folder, without any staged file. */
    public CompletableFuture<Void> exportDatabase(Path target, CheckpointId recorded) {
        return run(() -> databaseAt(recorded).export(target));
    }

    private ShardDatabase databaseAt(CheckpointId recorded) throws IOException {
        if (!holds(recorded) || !advanceTo(recorded)) {
            throw new StorageException(folder + " does not hold " + recorded);
        }
        return slot.get();
    }

    /** Takes over a flushed database, unless a repair has brought one as new. */
    public CompletableFuture<Void> takeIfBehind(Scratch.Place database, CheckpointId checkpoint) {
        return run(() -> {
            slot.open();
            if (!isLed() && slot.checkpoint().precedes(checkpoint)) {
                slot.replaceWith(database.path());
            }
        });
    }

    /** Links a damaged database and the staged files into a new folder. Fails if the database is not damaged. */
    public CompletableFuture<Void> exportDamaged(Path target) {
        return run(() -> {
            if (!slot.isDamaged()) {
                throw new StorageException("There is no damaged replica in " + folder);
            }
            slot.linkInto(target);
            staged.linkInto(target, Holdings.NOTHING);
        });
    }

    /** Whether its database is damaged, and no copy is on its way, though it is known which checkpoint it should hold. */
    public boolean needsSalvage() {
        return slot.isDamaged() && repairs.get() == 0 && !newestRecorded.equals(CheckpointId.ORIGIN);
    }

    public CheckpointId newestRecorded() {
        return newestRecorded;
    }

    /** For when there is a sign of damage. Reads the whole database, and stops using it if that is so. */
    public CompletableFuture<Void> verify() {
        return run(() -> {
            installed.clear();
            if (present) {
                slot.get().verify();
            }
        });
    }

    /** The database's files just now. A compaction may delete them at any time. */
    public CompletableFuture<List<Path>> files() {
        return call(slot::files);
    }

    /** Reads again whatever was found damaged, unless a copy is on its way, and uses what is sound after all. */
    public CompletableFuture<Void> retry() {
        return run(() -> {
            if (repairs.get() == 0) {
                staged.retry();
                if (slot.isDamaged()) {
                    closeState();
                    slot.retry();
                }
            }
        });
    }

    public Repair beginRepair() {
        return new Repair();
    }

    public CompletableFuture<Void> discard() {
        discards.incrementAndGet();
        return run(() -> {
            closeState();
            slot.close();
            staged.forget();
            installed.clear();
            if (Files.exists(folder)) {
                resources.scratch().discard(folder);
            }
            slot.forgetDamage();
        });
    }

    public CompletableFuture<Void> close() {
        return run(() -> {
            closed = true;
            closeState();
            slot.close();
        });
    }

    /** Every task ends by dealing with damage, so an empty one will do. */
    private void onDamage() {
        run(() -> {}).exceptionally(failure -> {
            LOG.warn("Cannot close the damaged replica in {}", folder, failure);
            return null;
        });
    }

    private void settle() {
        boolean damaged = slot.isDamaged();
        if (damaged) {
            closeState();
            slot.close();
        }
        if (damaged || closed || !keepsInstalledFiles) {
            installed.clear();
        }
        if (!isLed()) {
            // Its user may have closed it, and this reference would keep its caches alive.
            closeState();
        }
        holdings = currentHoldings();
        present = Files.exists(folder);
        if (slot.awaitsOpening() && !closed && !reopening) {
            reopenLater();
        }
    }

    /** Nobody asks anything of a replica that holds nothing, so if all of a shard's are closed, nothing else would open them. */
    private void reopenLater() {
        reopening = true;
        var _ = resources.submit(() -> {
            Thread.sleep(REOPEN_INTERVAL);
            return run(() -> {
                reopening = false;
                slot.open();
            });
        });
    }

    private boolean hasDamage() {
        return slot.isDamaged() || !staged.damaged().isEmpty();
    }

    private Holdings currentHoldings() {
        return new Holdings(slot.checkpoint(), staged.byId());
    }

    private boolean isLed() {
        return state != null && state.isOpen();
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
        CompletableFuture<T> result = resources.submitAfter(lastTask, () -> {
            if (closed) {
                throw new StorageException(folder + " is closed");
            }
            try {
                settle();
                return task.call();
            } finally {
                settle();
            }
        });
        lastTask = result;
        // A caller that cancels its future, or lets it time out, must not start the next task early.
        return result.copy();
    }

    /** {@code whole} says that the database is in it, which is at {@code installed}. */
    public record Export(CheckpointId installed, boolean whole) {}

    private interface Task {
        void run() throws IOException;
    }

    /** While one is open, the replica keeps the staged files that will carry a copy onward. */
    public final class Repair implements AutoCloseable {
        private final int discardsAtStart = discards.get();
        private final CheckpointId recordedAtStart = newestRecorded;

        private Repair() {
            repairs.incrementAndGet();
        }

        /** Takes over a verified and flushed export of another replica. */
        public CompletableFuture<Void> finish(Scratch.Place copy, Export export) {
            return run(() -> {
                if (discards.get() != discardsAtStart) {
                    throw new StorageException(folder + " was discarded during its repair");
                }
                for (Path path : Disk.list(copy.path())) {
                    Optional<StagedFile> file = StagedFile.named(path);
                    if (file.isPresent()) {
                        staged.add(file.get(), copy.path());
                    }
                }
                slot.open();
                if (slot.isDamaged()
                        && export.installed().precedes(recordedAtStart)
                        && !reaches(export.installed(), recordedAtStart)) {
                    throw new StorageException("The copy is too old to replace the damaged replica in " + folder);
                }
                if (export.whole() && !export.installed().precedes(slot.checkpoint())) {
                    closeState();
                    slot.replaceWith(copy.path());
                } else if (!isLed()) {
                    // The log may have recorded a later one by now, and a slow node would never have all files for
                    // that.
                    advanceTo(export.installed());
                }
            });
        }

        @Override
        public void close() {
            repairs.decrementAndGet();
        }
    }
}
