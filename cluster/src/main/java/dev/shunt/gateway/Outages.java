package dev.shunt.gateway;

import static java.util.stream.Collectors.joining;

import dev.shunt.admin.Problem;
import dev.shunt.admin.RecoveryApi.Diagnosis;
import dev.shunt.admin.RecoveryApi.Outage;
import dev.shunt.admin.RecoveryApi.Vouch;
import dev.shunt.admin.RecoveryApi.VouchReply;
import dev.shunt.log.LogRecovery;
import dev.shunt.log.trust.Stalemate;
import dev.shunt.log.trust.Stalemate.Cause;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Tells an operator why there is no coordinator, and lets them vouch for the nodes that are left. Its methods block. */
final class Outages {

    private final LogRecovery log;
    private final Supplier<ClusterShape> shape;

    Outages(Transport transport, Supplier<ClusterShape> shape) {
        log = new LogRecovery(transport);
        this.shape = shape;
    }

    Diagnosis diagnose() {
        return new Diagnosis(log.findStalemate(shape.get()).join().map(Outages::describe));
    }

    /** Repeated, it finds nothing left to do. */
    VouchReply vouch(Vouch request) {
        Optional<Stalemate> found = log.findStalemate(shape.get()).join();
        if (found.isEmpty()) {
            return new VouchReply(Optional.empty());
        }
        Outage outage = describe(found.get());
        if (outage.riskOfVouching().isEmpty() || !outage.survivors().equals(request.survivors())) {
            return refusal(outage.awaiting());
        }
        try {

            log.vouchFor(found.get()).join();
        } catch (CompletionException e) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "a survivor did not answer: " + e.getMessage());
        }
        return new VouchReply(Optional.empty());
    }

    private static VouchReply refusal(String why) {
        return new VouchReply(Optional.of(
                new Problem(Problem.Kind.REFUSED, "Cannot vouch for those nodes, and nothing was changed. " + why)));
    }

    static Outage describe(Stalemate stalemate) {
        return new Outage(
                awaiting(stalemate),
                numbers(stalemate.survivors().keySet()),
                numbers(stalemate.missing()),
                Optional.of(stalemate)
                        .filter(found -> found.cause() == Cause.TOO_FEW_WITNESSES)
                        .map(Outages::risk));
    }

    private static String awaiting(Stalemate stalemate) {
        String missing = names(stalemate.missing());
        return switch (stalemate.cause()) {
            case NO_LOG ->
                stalemate.missing().isEmpty()
                        ? "No node has a log. A new cluster is started with --first-start on every node; an old one must be restored from a backup."
                        : "Waiting for %s, as no node that answers has a log.".formatted(missing);
            case TOO_FEW_VOTERS ->
                ("Waiting for %s, as too few of the log's voters answer. Start what is down, or mend the network."
                                + " A node whose machine is gone can be started on another, with an empty folder.")
                        .formatted(missing);
            case TOO_FEW_WITNESSES ->
                isOfOneDamagedVoter(stalemate)
                        ? "Waiting for shunt vouch, as the log on %s is damaged, and no other node keeps one."
                                .formatted(names(stalemate.survivors().keySet()))
                        : stalemate.missing().isEmpty()
                                ? "Waiting for shunt vouch, as too many of the log's voters have empty or damaged disks, or lack entries that another node has."
                                : ("Waiting for %s. A node that has restarted cannot otherwise tell whether its disk is an old copy."
                                                + " If that is gone for good, see shunt vouch.")
                                        .formatted(missing);
        };
    }

    private static boolean isOfOneDamagedVoter(Stalemate stalemate) {
        return stalemate.missing().isEmpty()
                && stalemate.survivors().size() == 1
                && !stalemate.survivors().firstEntry().getValue().intact();
    }

    private static String risk(Stalemate stalemate) {
        if (isOfOneDamagedVoter(stalemate)) {
            return ("The log on %s is damaged. Every write before the damage is kept, and any that was acknowledged after it may be lost."
                            + " But if the node stopped before it had saved a snapshot of its last checkpoint, only a backup can bring the rows back.")
                    .formatted(names(stalemate.survivors().keySet()));
        }
        List<NodeId> emptied = stalemate.survivors().keySet().stream()
                .filter(node -> !stalemate.survivors().get(node).intact())
                .toList();
        String survivors = names(stalemate.survivors().keySet());
        return emptied.isEmpty()
                ? ("Nothing is lost if the disks of %s are the ones that they last ran on. If one was put back to an earlier copy or"
                                + " snapshot, acknowledged writes that no other of these holds are lost.")
                        .formatted(survivors)
                : ("The log on %s is empty or damaged. Acknowledged writes that none of %s still holds are lost. These are the last"
                                + " before the outage, or all since a node that is left fell behind.")
                        .formatted(names(emptied), survivors);
    }

    private static List<Integer> numbers(Collection<NodeId> nodes) {
        return nodes.stream().map(NodeId::number).toList();
    }

    private static String names(Collection<NodeId> nodes) {
        return (nodes.size() == 1 ? "node " : "nodes ")
                + numbers(nodes).stream().map(String::valueOf).collect(joining(", "));
    }
}
