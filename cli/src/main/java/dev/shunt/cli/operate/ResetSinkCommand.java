package dev.shunt.cli.operate;

import dev.shunt.admin.SourceApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.client.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "reset-sink",
        description =
                "Have a sink make its topic equal to its view: it sends the rows that differ, and a tombstone for every other key in the topic.")
public final class ResetSinkCommand implements Runnable {
    @Parameters(paramLabel = "SINK", description = "Its name in shunt.toml.")
    private String name;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public void run() {
        try (AdminClient client = cluster.connect()) {
            SourceApi.SourceChanges done = client.resetSink(name);
            cluster.result(done, () -> String.join("\n", done.changes()));
        }
    }
}
