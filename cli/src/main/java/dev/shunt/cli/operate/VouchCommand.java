package dev.shunt.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.shunt.admin.Problem;
import dev.shunt.admin.RecoveryApi.Outage;
import dev.shunt.admin.UserApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "vouch",
        description =
                "Let the nodes that are left serve without those that they wait for. Without --yes, only say what could be lost.")
public final class VouchCommand implements Callable<Integer> {
    // Ends an outage that waits for missing nodes; there is no gain to measure. Off, as writes that only they hold are
    // lost. Turn it on when they cannot come back, and you have read what could be lost. See journal/two-of-three.md.
    @Option(names = "--yes", description = "Their disks are current, or what they lack may be lost.")
    private boolean yes;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            Optional<Outage> found = client.statusOrOutage().outage();
            if (found.isEmpty()) {
                cluster.result(
                        Map.of("vouched_for", List.of()),
                        () -> "The cluster has a coordinator, so there is nothing to do.");
                return Exit.DONE;
            }
            Outage outage = found.get();
            if (outage.riskOfVouching().isEmpty()) {
                return refuse("Vouching would not help. " + outage.awaiting());
            }
            if (!yes) {
                return refuse(
                        outage.riskOfVouching().get() + "\nNothing was changed. To go on, run this again with --yes.");
            }
            cluster.say(outage.riskOfVouching().get());
            return client.vouch(outage.survivors())
                    .problem()
                    .map(cluster::fail)
                    .orElseGet(() -> report(client, outage));
        }
    }

    private int report(AdminClient client, Outage outage) {
        int coordinator = client.status().coordinator();
        // Nobody who is left may know of a drop that was lost, so all are named.
        List<UserApi.User> users =
                client.users().stream().filter(user -> !user.group()).toList();
        cluster.result(
                Map.of("vouched_for", outage.survivors(), "coordinator", coordinator, "users", users),
                () -> """
                        Node %d coordinates.%s
                        These users can log in now: %s.
                        If a write was lost, so may a drop or a change of role or password be. Make any such change again.""".formatted(
                        coordinator,
                        outage.missing().isEmpty()
                                ? ""
                                : " If anything may have been lost, empty the folder of each missing node before it is started again.",
                        users.stream()
                                .map(user -> "%s (%s)"
                                        .formatted(user.name(), user.role().sqlName()))
                                .collect(joining(", "))));
        return Exit.DONE;
    }

    private int refuse(String reason) {
        return cluster.fail(new Problem(Problem.Kind.REFUSED, reason));
    }
}
