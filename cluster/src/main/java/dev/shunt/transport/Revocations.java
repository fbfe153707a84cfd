package dev.shunt.transport;

import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The certificates that only drained nodes have had. The nodes of one host may share one, which then lasts until the last is drained. Safe from any thread. */
final class Revocations {
    /** The refusal from which a node that was down during its drain learns of it. It is part of the protocol. */
    static final String DRAINED = "the caller has been drained";

    private final CompletableFuture<Void> ownDrain = new CompletableFuture<>();
    private final Map<Connection, Optional<String>> callers = new ConcurrentHashMap<>();
    private volatile List<ClusterShape.Place> places = List.of();

    void follow(ClusterShape shape) {
        places = shape.places();
    }

    void watch(Connection caller) {
        callers.put(caller, caller.certificate());
    }

    void forget(Connection caller) {
        callers.remove(caller);
    }

    void closeRevokedCallers() {
        callers.forEach((caller, certificate) -> reasonAgainst(certificate).ifPresent(_ -> caller.close()));
    }

    /** Why a caller that shows this certificate, and claims to be this node, is refused. */
    Optional<String> ofCaller(NodeId claimed, Optional<String> certificate) {
        return reasonAgainst(certificate)
                .map(reason ->
                        holders(certificate).anyMatch(place -> place.peer().id().equals(claimed))
                                ? DRAINED
                                : "the caller's " + reason);
    }

    /** A member that has been down ever since certificates are recorded may share a drained node's. It is known by its address, until its own is recorded. */
    Optional<String> ofDialled(NodeId peer, Optional<String> certificate) {
        boolean isUnrecordedMember = holders(Optional.empty())
                .anyMatch(place -> place.peer().id().equals(peer) && place.membershipState() == MembershipState.MEMBER);
        return reasonAgainst(certificate).filter(_ -> !isUnrecordedMember).map("its "::concat);
    }

    private Optional<String> reasonAgainst(Optional<String> certificate) {
        if (certificate.isEmpty()
                || holders(certificate).anyMatch(place -> place.membershipState() != MembershipState.REMOVED)) {
            return Optional.empty();
        }
        return holders(certificate)
                .findFirst()
                .map(place -> "certificate was revoked when %s was drained. Make another with shunt credentials"
                        .formatted(place.peer().id()));
    }

    /** Completes once a peer has refused this node as {@link #DRAINED}. */
    CompletableFuture<Void> ownDrain() {
        return ownDrain;
    }

    private Stream<ClusterShape.Place> holders(Optional<String> certificate) {
        return places.stream().filter(place -> place.certificate().equals(certificate));
    }
}
