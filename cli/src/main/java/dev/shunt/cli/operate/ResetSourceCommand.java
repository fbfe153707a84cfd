package dev.shunt.cli.operate;

import dev.shunt.admin.SourceApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.client.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "reset-source",
        description =
                "Make a source forget its position. PostgreSQL's tables are copied again, and Kafka's topics read from their"
                        + " beginning, out of sight; the new rows then replace the old at one point. A source that is no longer declared is forgotten for good.")
public final class ResetSourceCommand implements Runnable {
    @Parameters(paramLabel = "SOURCE", description = "Its name in shunt.toml.")
    private String name;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public void run() {
        try (AdminClient client = cluster.connect()) {
            SourceApi.SourceChanges done = client.resetSource(name);
            cluster.result(done, () -> String.join("\n", done.changes()));
        }
    }
}
