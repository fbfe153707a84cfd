package dev.shunt.cli.operate;

import dev.shunt.admin.MembershipApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "add-node", description = "Add a node to the cluster, and print how to start it.")
public final class AddNodeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ADDRESS:PORT", description = "Where the new node will speak SQL.")
    private String endpoint;

    @Option(
            names = "--host",
            paramLabel = "NAME",
            description = "Its machine, so that copies are kept apart. The default is its address.")
    private Optional<String> host = Optional.empty();

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            MembershipApi.AddReply reply = client.addNode(new MembershipApi.NewNode(endpoint, host));
            if (reply.problem().isPresent()) {
                return cluster.fail(reply.problem().get());
            }
            MembershipApi.Invitation invitation = reply.invitation().orElseThrow();
            cluster.result(invitation, () -> instructions(invitation) + instructionsForFounder(invitation));
            return Exit.DONE;
        }
    }

    private String instructions(MembershipApi.Invitation invitation) {
        String address =
                Peer.parse(new NodeId(invitation.node()), endpoint, host).address();
        boolean loopback = address.startsWith("127.") || address.equals("localhost");
        return """
                %s is node %d. Start it there, now and after any restart, with:

                  shunt node --dir DIR --id %2$d --cluster %s --shards %d --founders %d --peers %s --hosts %s --listen %s%s

                It takes its share of the work by itself. shunt status shows it as a member once it has caught up.""".formatted(
                        endpoint,
                        invitation.node(),
                        invitation.cluster(),
                        invitation.shards(),
                        invitation.founders(),
                        String.join(",", invitation.peers()),
                        String.join(",", invitation.hosts()),
                        address,
                        loopback ? "" : " --credentials DIR");
    }

    private static String instructionsForFounder(MembershipApi.Invitation invitation) {
        return !invitation.founderMustRestart()
                ? ""
                : """


        It stays a joiner until node 0 has been restarted with these options, which node 0 must keep from then on:

          --founders 1 --peers %s --hosts %s""".formatted(String.join(",", invitation.peers()), String.join(",", invitation.hosts()));
    }
}
