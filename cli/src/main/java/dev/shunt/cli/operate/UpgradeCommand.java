package dev.shunt.cli.operate;

import dev.shunt.admin.MembershipApi.NodeLevel;
import dev.shunt.admin.MembershipApi.Upgrade;
import dev.shunt.admin.MembershipApi.UpgradeReply;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Show how far an upgrade has come, hold it back, or finish it.")
public final class UpgradeCommand implements Callable<Integer> {
    // Lets any node go back to the last release; there is no gain to measure. Off, as the new release's fixes may need
    // its
    // level. Turn it on before an upgrade that you may want to undo. See journal/deleting-old-levels.md.
    @Option(
            names = "--hold",
            description = "Keep the feature level as it is when all nodes run a new release, so that they can go back.")
    private boolean hold;

    @Option(
            names = "--finish",
            description = "End a hold, and turn on what the new release adds. The old one can then not run again.")
    private boolean finish;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        if (hold && finish) {
            throw new IllegalArgumentException("Pass --hold or --finish, and not both.");
        }
        try (AdminClient client = cluster.connect()) {
            UpgradeReply reply = client.upgrade(new Upgrade(finish, hold));
            if (reply.problem().isPresent()) {
                return cluster.fail(reply.problem().get());
            }
            cluster.result(reply, () -> describe(reply));
            return Exit.DONE;
        }
    }

    private static String describe(UpgradeReply reply) {
        var text = new StringJoiner("\n").add("The cluster is at feature level " + reply.featureLevel() + ".");
        if (reply.held()) {
            text.add("It is held there until shunt upgrade --finish.");
        }
        for (NodeLevel node : reply.nodes()) {
            String state =
                    node.supports().map(level -> "supports level " + level).orElse("does not answer");
            text.add("Node " + node.node() + " " + state + ".");
        }
        return text.toString();
    }
}
