package dev.shunt.cli.operate;

import dev.shunt.admin.MembershipApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description =
                "Move everything off a node, and remove it for good. It may be dead or alive. Killing this does not stop the drain.")
public final class DrainCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(250);

    @Parameters(paramLabel = "NODE", description = "The node's number, as status shows it.")
    private int node;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient client = cluster.connect()) {

            Optional<String> said = Optional.empty();
            while (true) {
                MembershipApi.DrainReply reply = client.drain(node);
                if (reply.problem().isPresent()) {
                    return cluster.fail(reply.problem().get());
                }
                if (reply.waitingFor().isEmpty()) {
                    cluster.result(
                            Map.of("drained", node),
                            () -> "Node " + node + " has been removed, and its machine can be switched off.");
                    return Exit.DONE;
                }
                if (!reply.waitingFor().equals(said)) {
                    said = reply.waitingFor();
                    cluster.say("Waiting for " + said.get() + ".");
                }
                Thread.sleep(POLL);
            }
        }
    }
}
