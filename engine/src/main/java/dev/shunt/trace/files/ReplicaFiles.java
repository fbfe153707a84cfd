package dev.shunt.trace.files;

import dev.shunt.storage.CheckpointId;
import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.trace.TraceId;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * One replica's checkpoints. The leader {@linkplain #save saves} one, and each follower {@linkplain #stage stages} it by fetching the
 * files that it lacks. Once the log has recorded it, each {@linkplain #install installs} it, which is one rename. After a crash at any
 * point the replica has the checkpoint that it had installed, or that one, and still has whatever it had staged.
 *
 * <p>Only installing deletes files, and only those that no manifest and no {@link Pin} names. Any thread may read, pin and create.
 * One at a time may call the other methods.
 */
public final class ReplicaFiles {
    private static final String INSTALLED = "installed";
    private static final String STAGED = "staged-";

    private final CheckedFiles files;
    private final Map<CheckpointId, Manifest> staged = new HashMap<>();
    private final Map<String, Integer> pins = new ConcurrentHashMap<>();

    /** Null if its file is damaged. */
    private volatile Manifest installed = Manifest.ORIGIN;

    /** Keeps files from being deleted. */
    public interface Pin extends AutoCloseable {
        @Override
        void close();
    }

    /** @param onDisk gives a trace, or any later value of it, the saved runs in the place of those on the heap */
    public record Saved(Manifest manifest, UnaryOperator<Trace> onDisk) {}

    /** Changes no file. A damaged manifest counts as absent, and the files that it named stay until another is installed. */
    public ReplicaFiles(Folder folder) {
        files = new CheckedFiles(folder);
        for (String name : CheckedFiles.call(".", folder::names)) {
            try {
                if (name.equals(INSTALLED)) {
                    installed = files.readManifest(name);
                } else if (name.matches(STAGED + "\\d+-\\d+")) {
                    Manifest manifest = files.readManifest(name);
                    staged.put(manifest.id(), manifest);
                }
            } catch (WorkFailure.DamagedFile _) {
                installed = name.equals(INSTALLED) ? null : installed;
            }
        }
    }

    /** @throws WorkFailure.DamagedFile if the replica no longer knows what it holds */
    public Manifest installed() {
        Manifest manifest = installed;
        if (manifest == null) {
            throw new WorkFailure.DamagedFile(INSTALLED, "it fails its checksum");
        }
        return manifest;
    }

    public Set<CheckpointId> staged() {
        return Set.copyOf(staged.keySet());
    }

    /** The traces of the installed checkpoint. Forks share their runs again. */
    public Map<TraceId, Trace> load() {
        var runs = new HashMap<Manifest.SavedRun, Run>();
        var traces = new LinkedHashMap<TraceId, Trace>();
        installed().traces().forEach((id, trace) -> {
            List<Run> own = trace.runs().stream()
                    .map(saved -> runs.computeIfAbsent(saved, _ -> FileRun.open(files, saved)))
                    .toList();
            traces.put(id, new Trace(trace.shape(), own));
        });
        return traces;
    }

    /** @param name one that this shard has never used on any replica, so it should have the generation in it */
    public RunFileWriter create(String name) {
        Pin pin = pinNames(List.of(name));
        try {
            return new RunFileWriter(
                    files, name, CheckedFiles.call(name, () -> files.folder().create(name)), pin);
        } catch (WorkFailure failure) {
            pin.close();
            throw failure;
        }
    }

    /** Writes the runs that are only on the heap into one file, and stages the traces as a checkpoint. */
    public Saved save(CheckpointId id, Map<TraceId, Trace> traces) {
        List<Run> unsaved = traces.values().stream()
                .flatMap(trace -> trace.runs().stream())
                .filter(run -> !(run instanceof FileRun))
                .distinct()
                .toList();
        var saved = new HashMap<Run, Run>();
        try (RunFileWriter file = create(nameOf(id) + ".runs")) {
            for (Run run : unsaved) {
                for (int block = 0; block < run.blocks().size(); block++) {
                    file.append(run.read(block));
                }
                file.endRun(run.blocks());
            }
            file.finish().forEach(run -> saved.put(unsaved.get(saved.size()), run));
        }
        UnaryOperator<Trace> onDisk = trace -> new Trace(
                trace.shape(),
                trace.runs().stream().map(run -> saved.getOrDefault(run, run)).toList());
        var entries = new LinkedHashMap<TraceId, Manifest.SavedTrace>();
        traces.forEach(
                (name, trace) -> entries.put(name, new Manifest.SavedTrace(trace.shape(), filed(onDisk.apply(trace)))));
        var manifest = new Manifest(id, entries);
        record(manifest);
        return new Saved(manifest, onDisk);
    }

    private static List<Manifest.SavedRun> filed(Trace trace) {
        return trace.runs().stream()
                .filter(FileRun.class::isInstance)
                .map(run -> ((FileRun) run).saved())
                .toList();
    }

    /** Fetches the files that this replica lacks. One that no manifest here vouches for is kept if it proves intact. */
    public void stage(Manifest manifest, FileSource source) {
        Set<Manifest.File> held = heldFiles();
        for (Manifest.File file : manifest.files()) {
            if (!held.contains(file) && !files.isIntact(file)) {
                files.fetch(file, source);
            }
        }
        record(manifest);
    }

    private void record(Manifest manifest) {
        files.writeManifest(STAGED + nameOf(manifest.id()), manifest);
        staged.put(manifest.id(), manifest);
    }

    /** Makes a staged checkpoint the replica's, and forgets those that were staged before it. */
    public void install(CheckpointId id) {
        Manifest manifest = staged.get(id);
        if (manifest == null) {
            throw new IllegalStateException(id + " is not staged");
        }
        CheckedFiles.run(INSTALLED, () -> files.folder().rename(STAGED + nameOf(id), INSTALLED));
        installed = manifest;
        staged.keySet().removeIf(other -> !id.precedes(other));
        CheckedFiles.run(INSTALLED, this::deleteUnused);
    }

    /** The manifests go first, so that none which a crash brings back names a file that is gone. */
    private void deleteUnused() throws IOException {
        Set<String> used = new HashSet<>(Set.of(INSTALLED));
        staged.keySet().forEach(id -> used.add(STAGED + nameOf(id)));
        heldFiles().forEach(file -> used.add(file.name()));
        Folder folder = files.folder();
        List<String> unused = new ArrayList<>(folder.names());
        unused.removeAll(used);
        for (String name : unused) {
            if (name.startsWith(STAGED)) {
                folder.delete(name);
            }
        }
        folder.sync();
        for (String name : unused) {
            if (!pins.containsKey(name)) {
                folder.delete(name);
            }
        }
    }

    private Set<Manifest.File> heldFiles() {
        Set<Manifest.File> held = new HashSet<>(installed == null ? Set.of() : installed.files());
        staged.values().forEach(manifest -> held.addAll(manifest.files()));
        return held;
    }

    /** Reads all files of the installed and the staged checkpoints, and gives those that are not as they were written. */
    public List<Manifest.File> scrub() {
        return heldFiles().stream().filter(file -> !files.isIntact(file)).toList();
    }

    /** Traces that use the file read the good copy from then on. */
    public void repair(Manifest.File file, FileSource source) {
        files.fetch(file, source);
    }

    /** For other replicas. Pin what they are told of. */
    public FileSource source() {
        return files.folder()::read;
    }

    /** For a snapshot. Its files must still be named by a manifest here, or by another pin, when this returns. */
    public Pin pin(Collection<Trace> traces) {
        return pinNames(traces.stream()
                .flatMap(trace -> filed(trace).stream())
                .map(run -> run.file().name())
                .distinct()
                .toList());
    }

    /** Likewise, for a copy or a backup. */
    public Pin pin(Manifest manifest) {
        return pinNames(manifest.files().stream().map(Manifest.File::name).toList());
    }

    private Pin pinNames(List<String> names) {
        names.forEach(name -> pins.merge(name, 1, Integer::sum));
        return () -> names.forEach(name -> pins.compute(name, (_, count) -> count == 1 ? null : count - 1));
    }

    private static String nameOf(CheckpointId id) {
        return id.generation() + "-" + id.number();
    }
}
