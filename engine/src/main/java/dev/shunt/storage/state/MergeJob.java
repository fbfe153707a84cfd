package dev.shunt.storage.state;

import dev.shunt.storage.ReserveReachedException;
import dev.shunt.trace.Run;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.NewFile;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import dev.shunt.work.WorkMonitor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Carries out some merges of runs in files, in the background, into one new file. */
final class MergeJob implements AutoCloseable {
    private final List<Merge> merges;
    private final FileMaker files;
    private final StateResources resources;
    private final WorkContext work;
    private final Pins pins = new Pins();
    private final CompletableFuture<List<FileRun>> results;

    /** It is done only once the followers have the file too, so that no checkpoint has to wait for a large one. */
    MergeJob(List<Merge> merges, FileMaker files, StateResources resources, Executor executor, WorkMonitor monitor) {
        this.merges = merges;
        this.files = files;
        this.resources = resources;
        work = resources.newWork().child("a merge", Long.MAX_VALUE, monitor);
        pins.accept(files.replica()
                .pin(inputs().flatMap(run -> run.parts().stream())
                        .map(run -> ((FileRun) run).saved().file())
                        .distinct()
                        .toList()));
        Runnable deferral = files.replica().checked().folder().deferral();
        results = CompletableFuture.completedFuture(null)
                .thenApplyAsync(_ -> write(deferral), executor)
                .thenCompose(
                        runs -> files.sendAhead(runs.getFirst().saved().file()).thenApply(_ -> runs));
    }

    Stream<Run> inputs() {
        return merges.stream().flatMap(merge -> merge.runs().stream());
    }

    private List<FileRun> write(Runnable deferral) {
        work.check();
        long bytes = merges.stream().mapToLong(Merge::bytes).sum();
        try (DiskAccount.Promise room = resources
                        .disk()
                        .forAMerge(bytes)
                        .orElseThrow(() -> new WorkFailure.DiskError("of a merge", new ReserveReachedException()));
                NewFile file = files.create(pins, next -> {
                    deferral.run();
                    room.wrote(next);
                })) {
            var writer = files.writerOf(file);
            merges.forEach(merge -> merge.writeTo(writer, work));
            return writer.finish();
        }
    }

    boolean isDone() {
        return results.isDone();
    }

    /** For one that is done. Empty if the disk has failed it, which costs nothing but time. */
    Optional<Replacements> replacements() {
        return results.isCompletedExceptionally() && results.exceptionNow() instanceof WorkFailure
                ? Optional.empty()
                : Optional.of(new Replacements(merges, results.join()));
    }

    @Override
    public void close() {
        work.close();
        pins.close();
    }
}
