package dev.shunt.cli.operate;

import dev.shunt.admin.Problem;
import dev.shunt.backup.BackupFolder;
import dev.shunt.backup.BackupRun;
import dev.shunt.backup.Manifest;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description =
                "Copy the cluster, at one committed point, into a folder. Writes and migrations go on meanwhile."
                        + " Exits with 3 if the cluster could not keep a point for long enough, or if its restore is unfinished.")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder.")
    private Path folder;

    @Option(
            names = "--jobs",
            defaultValue = "2",
            description = "How many connections read from each node. The default is ${DEFAULT-VALUE}.")
    private int jobs;

    // Spares a restored PostgreSQL source a new copy of its tables; the time saved was not measured. Off, as the server
    // then keeps its log. Turn it on for a backup that you will soon restore, as in a move. See journal/backup.md.
    @Option(
            names = "--keep-slots",
            description = "Copy the slot of each PostgreSQL source, so that a restored cluster can follow on from the"
                    + " backup. The server keeps its log until you restore the backup or drop the copy.")
    private boolean keepSlots;

    // Many times quicker than text, and it resumes. Off, as it needs a folder that all nodes share. Turn it on where
    // they have one.
    // See journal/file-backups.md.
    @Option(
            names = "--files",
            description =
                    "Let the nodes copy their files, in place of sending text. All must see FOLDER under the same path. If it is interrupted, run it again.")
    private boolean files;

    @Option(
            names = "--after",
            paramLabel = "EARLIER",
            description =
                    "Like --files, but link the files that this earlier backup on the same file system has already.")
    private Optional<Path> earlier;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        long start = System.nanoTime();
        try (AdminClient client = cluster.connect()) {
            var run = new BackupRun(client, new BackupFolder(folder), cluster::say);
            Manifest manifest =
                    files || earlier.isPresent() ? run.takeFiles(jobs, keepSlots, earlier) : run.take(jobs, keepSlots);
            manifest.slots()
                    .copies()
                    .values()
                    .forEach(slot ->
                            cluster.say("Kept slot %s. Drop it when this backup is no longer needed.".formatted(slot)));
            BackupSummary summary = BackupSummary.of(manifest, start);
            cluster.result(summary, () -> summary.text("Backed up"));
            return Exit.DONE;
        } catch (BackupRun.PointLost | BackupRun.UnfinishedRestore refusal) {
            return cluster.fail(new Problem(Problem.Kind.REFUSED, refusal.getMessage()));
        }
    }
}
