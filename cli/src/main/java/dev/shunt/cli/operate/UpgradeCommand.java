package dev.shunt.cli.operate;

import dev.shunt.admin.MembershipApi.NodeLevel;
import dev.shunt.admin.MembershipApi.UpgradeReply;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Show how far an upgrade has come, or finish it.")
public final class UpgradeCommand implements Callable<Integer> {
    // Turns on what the release adds, including fixes that need its new records; there is no one gain to measure. Off,
    // as until then any node can go back. Turn it on once all nodes run the release and you trust it. See
    // journal/feature-levels.md.
    @Option(
            names = "--finish",
            description =
                    "Turn on what the new release adds, once all nodes run it. The old one can then not run again.")
    private boolean finish;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            UpgradeReply reply = client.upgrade(finish);
            if (reply.problem().isPresent()) {
                return cluster.fail(reply.problem().get());
            }
            cluster.result(reply, () -> describe(reply));
            return Exit.DONE;
        }
    }

    private static String describe(UpgradeReply reply) {
        var text = new StringJoiner("\n").add("The cluster is at feature level " + reply.featureLevel() + ".");
        for (NodeLevel node : reply.nodes()) {
            String state =
                    node.supports().map(level -> "supports level " + level).orElse("does not answer");
            text.add("Node " + node.node() + " " + state + ".");
        }
        return text.toString();
    }
}
