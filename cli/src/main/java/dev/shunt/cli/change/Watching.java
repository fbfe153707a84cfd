package dev.shunt.cli.change;

import dev.shunt.change.MigrationReport;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.show.Progress;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;

/** While this is open a migration may be running, and a command that is interrupted says that it goes on. */
final class Watching implements AutoCloseable {
    private final ClusterOptions cluster;
    private final Progress progress;
    private final Thread farewell = new Thread(this::detach);
    private volatile String state = "The migration may have begun, and then it goes on.";

    private volatile String number = "";

    Watching(ClusterOptions cluster) {
        this.cluster = cluster;
        this.progress = new Progress(cluster.commentary());
        Runtime.getRuntime().addShutdownHook(farewell);
    }

    /** Shows the migration until it is held or has ended. */
    MigrationReport follow(MigrationReport migration, AdminClient client) {
        state = "Migration " + migration.id() + " goes on.";
        number = " " + migration.id();
        MigrationReport outcome = client.follow(migration, progress);
        progress.close();
        return outcome;
    }

    /** Prints the command's result. */
    MigrationReport report(MigrationReport outcome) {
        cluster.result(outcome, () -> Reports.migration(outcome));
        outcome.undoes().forEach(sentence -> System.err.println("Warning: " + sentence));
        return outcome;
    }

    @Override
    public void close() {
        progress.close();
        try {
            Runtime.getRuntime().removeShutdownHook(farewell);
        } catch (IllegalStateException _) {
            // It is running already.
        }
    }

    private void detach() {
        progress.close();
        System.err.printf(
                "%nDetached. %s%n  To watch it again:  shunt wait%s%n  To roll it back:    shunt cancel%2$s%n",
                state, number + cluster.asArguments());
    }
}
