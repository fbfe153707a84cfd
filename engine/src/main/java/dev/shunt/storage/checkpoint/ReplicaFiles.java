package dev.shunt.storage.checkpoint;

import dev.shunt.storage.CheckpointId;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.Folder;
import dev.shunt.trace.files.RunFile;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * One replica's checkpoints. A replica {@linkplain #stage stages} one once it has all its files: the leader has written and
 * {@linkplain #flush flushed} them, and a follower has {@linkplain #receive received} them. When the log has recorded it, each
 * {@linkplain #install installs} it, which is one rename. After a crash at any point the replica has the checkpoint that it had
 * installed, or that one, and still has whatever it had staged.
 *
 * <p>A file is deleted only if no manifest and no {@link Pin} names it. A damaged one does not count, but stays until a verified copy
 * replaces it: it may be the last, and the error may pass. Safe from any thread. Only the synchronized methods, and those that
 * take files, wait for the disk.
 */
public final class ReplicaFiles {
    private static final String INSTALLED = "installed";
    private static final Pattern STAGED = Pattern.compile("g(\\d{1,18})n(\\d{1,18})\\.staged");

    private static final String PARTIAL = ".partial";

    /** The next checkpoint waits for an install, so a larger file is left to the scrub. It was checked as it came. */
    private static final long MOST_BYTES_READ_AGAIN = 16 << 20;

    private final Folder folder;
    private final CheckedFiles checked;
    private final Listener listener;
    private final Map<String, Integer> pins = new ConcurrentHashMap<>();
    private final AtomicLong drafts = new AtomicLong();

    /** By the names of their files. All that each names was here and flushed when it was written. */
    private final Map<String, Manifest> manifests = new ConcurrentSkipListMap<>();

    /** The files that were whole when they were flushed. */
    private final Map<String, RunFile> flushed = new ConcurrentHashMap<>();

    private final Set<String> damaged = ConcurrentHashMap.newKeySet();

    /** Files that a lost or damaged manifest may have named, such as all that an earlier process left. */
    private final Set<String> inherited = new HashSet<>();

    /** Its methods are called on any thread, and must not wait. */
    public interface Listener {
        default void damaged(WorkFailure.DamagedFile damage) {}

        /** {@link #deleteUnused} may have something to do. */
        default void unpinned() {}
    }

    /** Gives all the bytes of a file, in order. It is not trusted. */
    public interface Source {
        void copyTo(Consumer<byte[]> pieces) throws IOException, InterruptedException;

        /** Whether the pieces so far should leave the memory once they are flushed. */
        default boolean sparesTheCache() {
            return false;
        }
    }

    /** Changes no file. It reads the files that are only staged, and checks the lengths of the others. */
    public ReplicaFiles(Folder folder, Listener listener) {
        this.folder = folder;
        this.listener = listener;
        checked = new CheckedFiles(folder, this::report);
        inherited.addAll(CheckedFiles.call(".", folder::names));
        inherited.stream().filter(ReplicaFiles::isManifest).forEach(this::readManifest);
        if (!inherited.contains(INSTALLED)) {
            manifests.put(INSTALLED, Manifest.ORIGIN);
        }
        Set<RunFile> installed = installedFiles();
        for (RunFile file : namedFiles()) {
            flushed.put(file.name(), file);
            if (!installed.contains(file)
                    || !inherited.contains(file.name())
                    || CheckedFiles.call(file.name(), () -> folder.size(file.name())) != file.bytes()) {
                verify(file);
            }
        }
        // The earlier process may have died before it flushed the names.
        CheckedFiles.run(".", folder::sync);
    }

    private static boolean isManifest(String name) {
        return name.equals(INSTALLED) || stagedIn(name).isPresent();
    }

    private static Optional<CheckpointId> stagedIn(String name) {
        Matcher match = STAGED.matcher(name);
        return match.matches()
                ? Optional.of(new CheckpointId(Long.parseLong(match.group(1)), Long.parseLong(match.group(2))))
                : Optional.empty();
    }

    private static String nameOf(CheckpointId staged) {
        return "g" + staged.generation() + "n" + staged.number() + ".staged";
    }

    private void readManifest(String name) {
        try {
            manifests.put(name, Manifest.read(checked, name));
        } catch (WorkFailure.DamagedFile _) {
            manifests.remove(name);
        }
    }

    /** A reader whose snapshot has been closed may miss a file that was rightly deleted. */
    private void report(WorkFailure.DamagedFile damage) {
        String name = damage.file();
        if ((flushed.containsKey(name) || pins.containsKey(name) || isManifest(name)) && damaged.add(name)) {
            listener.damaged(damage);
        }
    }

    public CheckedFiles checked() {
        return checked;
    }

    /** Empty if its manifest is damaged. Its files may be. */
    public Optional<Manifest> installed() {
        return Optional.ofNullable(manifests.get(INSTALLED));
    }

    /** Whether it is installed or staged, and nothing of it is known to be damaged. */
    public boolean holds(CheckpointId id) {
        // In this order, as an install adds the new name before it removes the old one.
        return isWhole(nameOf(id), id) || isWhole(INSTALLED, id);
    }

    private boolean isWhole(String name, CheckpointId id) {
        Manifest manifest = manifests.get(name);
        return manifest != null
                && manifest.id().equals(id)
                && !damaged.contains(name)
                && (damaged.isEmpty() || manifest.files().stream().noneMatch(file -> damaged.contains(file.name())));
    }

    /** The installed and the staged ones, whole or not. */
    public List<Manifest> manifests() {
        return List.copyOf(manifests.values());
    }

    /** The newest that it {@link #holds} of that one's generation, unless that is an earlier one. */
    public Optional<Manifest> newestFrom(CheckpointId earliest) {
        return manifests().stream()
                .filter(manifest -> manifest.id().generation() == earliest.generation())
                .filter(manifest -> !manifest.id().precedes(earliest) && holds(manifest.id()))
                .max(Comparator.comparingLong(manifest -> manifest.id().number()));
    }

    public boolean hasDamage() {
        return !damaged.isEmpty();
    }

    /** The files of all {@link #manifests}. */
    public Set<RunFile> namedFiles() {
        return Manifest.filesOf(manifests.values());
    }

    private Set<RunFile> installedFiles() {
        return Set.copyOf(installed().orElse(Manifest.ORIGIN).files());
    }

    /** Whether it is here and flushed, and not known to be damaged. */
    public boolean has(RunFile file) {
        return file.equals(flushed.get(file.name())) && !damaged.contains(file.name());
    }

    /** All that it {@link #has}. */
    public List<RunFile> soundFiles() {
        return flushed.values().stream().filter(this::has).toList();
    }

    /** Reads all of a file, and stops counting it if it is damaged. */
    public void verify(RunFile file) {
        if (has(file) && !checked.isIntact(file)) {
            report(new WorkFailure.DamagedFile(file.name(), "it is missing, or fails its checksum"));
        }
    }

    /** Makes a pinned file count that was written here. */
    public void flush(RunFile file) {
        // The system may report a failed flush to only one caller, so each file has one at a time, and no second try.
        synchronized (file) {
            if (damaged.contains(file.name())) {
                throw new WorkFailure.DamagedFile(file.name(), "it could not be read or flushed");
            }
            if (!has(file)) {
                try {
                    folder.sync(file.name());
                } catch (IOException e) {
                    damaged.add(file.name());
                    throw new WorkFailure.DiskError(file.name(), e);
                }
                flushed.put(file.name(), file);
            }
        }
    }

    /** Makes a pinned or named file count if it proves to be here and intact, and says whether it counts. */
    public synchronized boolean recover(RunFile file) {
        if (!has(file)
                && (inherited.contains(file.name()) || damaged.contains(file.name()))
                && checked.isIntact(file)) {
            CheckedFiles.run(file.name(), () -> folder.sync(file.name()));
            admit(file);
        }
        return has(file);
    }

    private void admit(RunFile file) {
        flushed.put(file.name(), file);
        damaged.remove(file.name());
    }

    /** Reads again whatever was found damaged, and counts what is sound after all. */
    public synchronized void retry() {
        List<String> unread = damaged.stream().filter(ReplicaFiles::isManifest).toList();
        unread.forEach(this::readManifest);
        for (RunFile file : namedFiles()) {
            if (!recover(file)) {
                damaged.add(file.name());
            }
        }
        unread.stream().filter(manifests::containsKey).forEach(damaged::remove);
    }

    /**
     * Takes a copy of a pinned file. Any file of that name stays until the copy has been verified and flushed.
     *
     * @throws WorkFailure.DamagedFile if the source gave other bytes
     */
    public void receive(RunFile file, Source source) throws IOException, InterruptedException {
        try (var draft = new Draft(file.name())) {
            source.copyTo(piece -> {
                draft.append(piece);
                if (source.sparesTheCache()) {
                    folder.dropFromCache(draft.name);
                }
            });
            if (!draft.isCopyOf(file)) {
                throw new WorkFailure.DamagedFile(file.name(), "its copy fails its checksum");
            }
            draft.publish(() -> admit(file));
        }
    }

    /** Writes a checkpoint's manifest if all its files, which the caller has pinned, count. Says whether the replica then holds it. */
    public synchronized boolean stage(Manifest manifest) {
        if (!holds(manifest.id()) && manifest.files().stream().allMatch(this::has)) {
            String name = nameOf(manifest.id());
            write(manifest, name);
            manifests.put(name, manifest);
            damaged.remove(name);
        }
        return holds(manifest.id());
    }

    private void write(Manifest manifest, String name) {
        try (var draft = new Draft(name)) {
            draft.append(manifest.toBytes());
            draft.publish(() -> CheckedFiles.run(name, folder::sync));
        }
    }

    /** Writes the manifest of a {@linkplain #pin(Manifest) pinned} checkpoint of which only some files are here. */
    public synchronized void stagePart(Manifest manifest) {
        write(manifest, nameOf(manifest.id()) + PARTIAL);
    }

    /** Those that an earlier process left. */
    public synchronized List<Manifest> partlyStaged() {
        var found = new ArrayList<Manifest>();
        for (String name : inherited) {
            try {
                if (name.endsWith(PARTIAL)) {
                    found.add(Manifest.read(checked, name));
                }
            } catch (WorkFailure.DamagedFile _) {
                // The replica holds no checkpoint by it, and its files stay all the same.
            }
        }
        return found;
    }

    /**
     * Makes a recorded checkpoint the replica's, and deletes what that makes needless. Its new files are read once more first, as the
     * old ones may be all that is left if they are damaged. Says whether the replica is then at that checkpoint.
     */
    public synchronized boolean install(CheckpointId id) {
        String name = nameOf(id);
        if (isWhole(name, id)) {
            Set<RunFile> old = installedFiles();
            List<RunFile> files = manifests.get(name).files();
            // They stay even if their manifest now proves damaged.
            files.forEach(file -> inherited.add(file.name()));
            files.stream()
                    .filter(file -> !old.contains(file) && file.bytes() <= MOST_BYTES_READ_AGAIN)
                    .forEach(this::verify);
            readManifest(name);
        }
        if (isWhole(name, id)) {
            CheckedFiles.run(name, () -> folder.rename(name, INSTALLED));
            manifests.put(INSTALLED, manifests.get(name));
            damaged.remove(INSTALLED);
            manifests.remove(name);
        }
        if (!isWhole(INSTALLED, id)) {
            return false;
        }
        CheckedFiles.run(INSTALLED, () -> forgetStagedThrough(id));
        if (damaged.stream().noneMatch(ReplicaFiles::isManifest)) {
            inherited.clear();
        }
        deleteUnused();
        return true;
    }

    private void forgetStagedThrough(CheckpointId installed) throws IOException {
        for (String name :
                Stream.concat(manifests.keySet().stream(), damaged.stream()).toList()) {
            if (stagedIn(name).filter(id -> !installed.precedes(id)).isPresent()) {
                folder.delete(name);
                manifests.remove(name);
                damaged.remove(name);
            }
        }
    }

    public synchronized void deleteUnused() {
        CheckedFiles.run(".", () -> {
            Set<String> unused = new TreeSet<>(folder.names());
            unused.addAll(damaged);
            unused.removeIf(name -> isManifest(name) || inherited.contains(name) || pins.containsKey(name));
            namedFiles().forEach(file -> unused.remove(file.name()));
            if (!unused.isEmpty()) {
                // Or a crash could bring back a manifest that names them.
                folder.sync();
            }
            for (String name : unused) {
                flushed.remove(name);
                folder.delete(name);
                damaged.remove(name);
            }
        });
    }

    /** Deletes the files of a copy that was given up, though they may be pinned for a checkpoint that is not staged. */
    public synchronized void deleteUnnamed(Collection<RunFile> files) {
        Set<RunFile> named = namedFiles();
        for (RunFile file : files) {
            if (!named.contains(file) && flushed.remove(file.name(), file)) {
                CheckedFiles.run(file.name(), () -> folder.delete(file.name()));
            }
        }
    }

    /** A file that neither a manifest nor another pin names may be on its way out, so ask {@link #recover} about such a one. */
    public Pin pin(Collection<RunFile> files) {
        return pinNames(files.stream().map(RunFile::name).toList());
    }

    /** Its files, and what {@link #stagePart} writes. */
    public Pin pin(Manifest manifest) {
        return pinNames(
                Stream.concat(manifest.files().stream().map(RunFile::name), Stream.of(nameOf(manifest.id()) + PARTIAL))
                        .toList());
    }

    /** For a file that is about to be made. */
    public Pin pin(String name) {
        return pinNames(List.of(name));
    }

    public boolean isPinned(RunFile file) {
        return pins.containsKey(file.name());
    }

    private Pin pinNames(List<String> names) {
        names.forEach(name -> pins.merge(name, 1, Integer::sum));
        return new Pin(() -> {
            boolean freed = false;
            for (String name : names) {
                freed |= pins.compute(name, (_, count) -> count == 1 ? null : count - 1) == null;
            }
            if (freed) {
                listener.unpinned();
            }
        });
    }

    /** A file that gets its name only once it is whole and flushed. */
    private final class Draft implements AutoCloseable {
        /** A large file is flushed as it comes, so that no flush of the log has to wait behind all of it. */
        private static final long BYTES_EACH_FLUSH = 16 << 20;

        private final String target;
        private final String name;
        private final Folder.Output output;
        private final CRC32C checksum = new CRC32C();
        private long bytes;
        private boolean published;

        Draft(String target) {
            this.target = target;
            name = target + "." + drafts.incrementAndGet() + ".draft";
            synchronized (ReplicaFiles.this) {
                output = CheckedFiles.call(name, () -> folder.create(name));
                pins.put(name, 1);
            }
        }

        void append(byte[] piece) {
            CheckedFiles.run(name, () -> output.append(piece, 0, piece.length));
            checksum.update(piece);
            bytes += piece.length;
            if (bytes % BYTES_EACH_FLUSH < piece.length) {
                CheckedFiles.run(name, output::sync);
            }
        }

        boolean isCopyOf(RunFile file) {
            return bytes == file.bytes() && (int) checksum.getValue() == file.checksum();
        }

        void publish(Runnable then) {
            CheckedFiles.run(name, output::sync);
            synchronized (ReplicaFiles.this) {
                CheckedFiles.run(name, () -> folder.rename(name, target));
                published = true;
                then.run();
            }
        }

        @Override
        public void close() {
            pins.remove(name);
            CheckedFiles.run(name, () -> {
                try (output) {
                    if (!published) {
                        folder.delete(name);
                    }
                }
            });
        }
    }
}
