package dev.shunt.replica.local;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.storage.checkpoint.Pin;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.trace.files.RunFile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** The files that come to a replica from other nodes, until a manifest on its disk names them. Safe from any thread. */
public final class Arrivals {
    /** Twice the longest gap between checkpoints. */
    private static final Duration NAMED_WITHIN = Duration.ofSeconds(10);

    private final ReplicaFiles files;
    private final Map<RunFile, CountDownLatch> downloads = new ConcurrentHashMap<>();

    /** Checkpoints of which some files are still missing. A replica that is behind gathers the newest while it copies an older one. */
    private final Map<Manifest, Pin> expected = new HashMap<>();

    private final Map<RunFile, Pin> ahead = new HashMap<>();
    private volatile long lastArrivalNanos;

    Arrivals(ReplicaFiles files) {
        this.files = files;
        files.partlyStaged().forEach(this::expect);
    }

    ReplicaFiles files() {
        return files;
    }

    /** Blocks until the replica has the file. If that is already on its way, the source is used only if the other fails. */
    public void fetch(RunFile file, ReplicaFiles.Source source) throws IOException, InterruptedException {
        var own = new CountDownLatch(1);
        for (CountDownLatch other = downloads.putIfAbsent(file, own);
                other != null;
                other = downloads.putIfAbsent(file, own)) {
            other.await();
        }
        try (var _ = files.pin(file.name())) {
            if (!files.recover(file)) {
                files.receive(file, source);
            }
        } finally {
            lastArrivalNanos = System.nanoTime();
            downloads.remove(file);
            own.countDown();
        }
    }

    public synchronized void expect(Manifest manifest) {
        expected.computeIfAbsent(manifest, _ -> files.pin(manifest));
        // On a full disk, the files of an attempt that failed must make room for the next.
        expected().stream()
                .filter(other -> other.id().precedes(manifest.id())
                        && other.id().number() >= manifest.id().number())
                .forEach(this::forget);
    }

    synchronized List<Manifest> expected() {
        return List.copyOf(expected.keySet());
    }

    /** Stages those whose files are now all here. Earlier ones give way only to {@code recorded} itself, as a later one may fail, and may not name all files that that needs. */
    void stageComplete(CheckpointId recorded) {
        List<Manifest> all = expected();
        CheckpointId installed = files.installed().orElse(Manifest.ORIGIN).id();
        for (Manifest manifest : all) {
            CheckpointId id = manifest.id();
            if (id.precedes(installed)
                    || files.stage(manifest)
                    || (id.precedes(recorded)
                            && all.stream().anyMatch(other -> other.id().equals(recorded)))) {
                forget(manifest);
            }
        }
    }

    private synchronized void forget(Manifest manifest) {
        Optional.ofNullable(expected.remove(manifest)).ifPresent(Pin::close);
    }

    /** Keeps a file that the leader sends before any checkpoint names it. */
    public synchronized void keepAhead(RunFile file) {
        lastArrivalNanos = System.nanoTime();
        ahead.computeIfAbsent(file, _ -> files.pin(file.name()));
    }

    /** Whether files are coming ahead, or have come so lately that their checkpoint may follow. A spare is not told if it will not. */
    synchronized boolean awaitsCheckpoint() {
        return !ahead.isEmpty()
                && (!downloads.isEmpty() || System.nanoTime() - lastArrivalNanos < NAMED_WITHIN.toNanos());
    }

    public synchronized void keepAheadOnly(Set<RunFile> upcoming) {
        for (RunFile file : List.copyOf(ahead.keySet())) {
            if (!upcoming.contains(file)) {
                ahead.remove(file).close();
            }
        }
    }
}
