package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.UserApi;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.Lease;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.security.UserChange;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a coordinator makes of requests that come, or are taken up, too late. */
class LateRequestsTest {
    private final Rehearsal rehearsal = new Rehearsal(1);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final NodeId leader = cluster.log.leader().orElseThrow();

    @Test
    void nothingIsDoneUnderALeaseThatHasRunOut() {
        Lease lease = lease();
        cluster.world.runFor(Lease.USUAL);
        var part = new WritePart(
                new WritePart.Id(-1, 1),
                1,
                0,
                0,
                ChangeBlock.EMPTY,
                Optional.of(new WritePart.Conditions(new long[0], KeysRead.NONE)));

        assertThat(rehearsal.await(call(ToCoordinator.LEASED_WRITE, new ToCoordinator.LeasedWrite(part, lease))))
                .isEqualTo(new WriteResult.NotTaken(WriteResult.Reason.LAPSED));
        assertThat(rehearsal.await(createRole("late", 0, lease))).isEqualTo(ToCoordinator.Answer.LAPSED);
        assertThat(cluster.state().users().version()).isZero();

        rehearsal.await(call(ToCoordinator.RENEW, lease()));
        rehearsal.await(createRole("renewed", 0, lease));
        assertThat(cluster.state().users().version()).isOne();
    }

    @Test
    void norUnderOneThatIsRevokedOrOfAnotherTerm() {
        assertThat(rehearsal.await(createRole("late", 0, new Lease(2, cluster.log.term() - 1, Long.MAX_VALUE))))
                .isEqualTo(ToCoordinator.Answer.LAPSED);
        rehearsal.await(call(ToCoordinator.RENEW, lease().revoked()));
        assertThat(rehearsal.await(createRole("late", 0, lease()))).isEqualTo(ToCoordinator.Answer.LAPSED);
    }

    @Test
    void aChangeIsMadeOnlyToTheUsersThatItExpects() {
        rehearsal.await(createRole("first", 0, lease()));

        assertThat(failureOf(createRole("second", 0, lease()))).hasMessageContaining("changed meanwhile");
        assertThat(cluster.state().users().version()).isOne();
        assertThat(cluster.state().users().changeThatMade(1)).contains((long) "first".hashCode());
    }

    @Test
    void aCoordinatorThatWakesFromAPauseTellsNobodyOfItsUsers() {
        CompletableFuture<?> users = call(ToCoordinator.USERS, null);
        cluster.pause(leader);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.log.leader().orElseThrow()).isNotEqualTo(leader);
        cluster.revive(leader);

        assertThat(failureOf(users)).hasMessageContaining("not the coordinator");
    }

    private Lease lease() {
        return new Lease(
                1,
                cluster.log.term(),
                cluster.member(leader)
                        .coordinatorThread()
                        .now()
                        .plus(Lease.USUAL)
                        .toNanos());
    }

    private CompletableFuture<ToCoordinator.Answer> createRole(String name, long usersVersion, Lease lease) {
        var change = new UserChange(UserChange.Kind.CREATE_GROUP, name, Optional.empty(), Optional.empty());
        String json = Json.write(new UserApi.ChangeUser(
                "shunt", change, Optional.of(usersVersion), Optional.of((long) name.hashCode())));
        return call(
                ToCoordinator.ADMINISTER,
                new ToCoordinator.Command(UserApi.CHANGE_USER.name(), json, Optional.of(lease)));
    }

    private <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request) {
        return cluster.network.at(leader).call(leader, endpoint, request);
    }

    private Throwable failureOf(CompletableFuture<?> reply) {
        return rehearsal.await(reply.handle((_, thrown) -> thrown));
    }
}
