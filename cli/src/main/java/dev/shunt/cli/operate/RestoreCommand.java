package dev.shunt.cli.operate;

import dev.shunt.admin.Problem;
import dev.shunt.backup.BackupFolder;
import dev.shunt.backup.Manifest;
import dev.shunt.backup.RestoreRun;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import dev.shunt.upgrade.ReleasedBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Load a backup into an empty cluster of any size. If it is interrupted, run it again.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "What shunt backup wrote.")
    private Path folder;

    @Option(
            names = "--jobs",
            defaultValue = "2",
            description = "How many connections write to each node. The default is ${DEFAULT-VALUE}.")
    private int jobs;

    @Option(
            names = "--check",
            description =
                    "Only check that the backup is whole, and that its graph can be planned. This needs no cluster.")
    private boolean check;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        long start = System.nanoTime();
        var backup = new BackupFolder(
                folder, saved -> ReleasedBackup.restate(saved.contents(), saved.format(), cluster::say));
        try (AdminClient client = cluster.connect()) {
            Manifest manifest = check
                    ? RestoreRun.check(backup)
                    : new RestoreRun(client, backup, cluster::say).restore(Math.max(1, jobs));
            BackupSummary summary = BackupSummary.of(manifest, start);
            cluster.result(summary, () -> summary.text(check ? "Checked" : "Restored"));
            return Exit.DONE;
        } catch (RestoreRun.Refused refusal) {
            return cluster.fail(new Problem(Problem.Kind.REFUSED, refusal.getMessage()));
        }
    }
}
