package dev.shunt.console.monitoring;

import dev.shunt.admin.Vitals;
import dev.shunt.console.http.Response;
import dev.shunt.console.http.Status;
import dev.shunt.database.Database;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Optional;

/** Whether clients should be sent to this node. Anyone may ask, so an answer is used again for a while. */
public final class Readiness {
    private static final Duration FRESH_FOR = Duration.ofMillis(500);

    private record Answer(Response response, long atNanos) {}

    private final NodeId self;
    private final Database cluster;
    private Optional<Answer> last = Optional.empty();

    public Readiness(NodeId self, Database cluster) {
        this.self = self;
        this.cluster = cluster;
    }

    public synchronized Response check() {
        if (last.isEmpty() || System.nanoTime() - last.get().atNanos > FRESH_FOR.toNanos()) {
            Response response =
                    Reading.of(cluster).map(this::judge).orElseGet(() -> notReady("no coordinator is in touch"));
            last = Optional.of(new Answer(response, System.nanoTime()));
        }
        return last.orElseThrow().response;
    }

    private Response judge(Vitals vitals) {
        if (!vitals.serving()) {
            return notReady("the shards are recovering");
        }
        boolean leaving = vitals.status().nodes().stream()
                .noneMatch(node -> node.node() == self.number()
                        && (node.membershipState() == MembershipState.MEMBER
                                || node.membershipState() == MembershipState.JOINING));
        if (leaving) {
            return notReady("this node is being drained");
        }
        return vitals.status()
                .nodes()
                .get(self.number())
                .slow()
                .map(resource -> notReady("this node's " + resource + " is slow"))
                .orElse(Response.text(Status.OK, "ready"));
    }

    private static Response notReady(String reason) {
        return Response.text(Status.UNAVAILABLE, "not ready: " + reason);
    }
}
