package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunt.admin.Json;
import dev.shunt.admin.MembershipApi;
import dev.shunt.admin.UserApi;
import dev.shunt.database.Write;
import dev.shunt.protocol.Lease;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WriteResult;
import dev.shunt.security.Login;
import dev.shunt.security.Logins;
import dev.shunt.security.Requester;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway's part in keeping a request from acting late. The coordinator here has this process's clock. */
class GivenUpRequestsTest implements CallsOnly {
    private final CoordinatorLink link = new CoordinatorLink(this);
    private final UserCache cache = new UserCache(link);
    private final CommandSender commands = new CommandSender(link, cache);
    private final List<Object> sent = new ArrayList<>();
    private Users users = Users.AT_FIRST.after(change(UserChange.Kind.CREATE));
    private Function<Object, CompletableFuture<?>> coordinator;
    private Login login = new Login.Trusted();
    private boolean gone;

    @BeforeEach
    void meet() {
        link.clock().learn(1, System.nanoTime());
        link.learn(new NodeId(1));
    }

    @Test
    void aWriteThatWasTurnedAwayIsNotSentAgainForAClientThatHasGone() {
        coordinator = _ -> {
            var reason = gone ? WriteResult.Reason.DISK_FULL : WriteResult.Reason.BEHIND;
            gone = true;
            return CompletableFuture.completedFuture(new WriteResult.NotTaken(reason));
        };

        assertThat(failureOf(this::write)).isEqualTo(SqlState.QUERY_CANCELED);
        assertThat(sent).hasSize(1);
    }

    @Test
    void theLeaseOfAWaitingWriteIsRenewedUntilItsClientGoes() {
        var reply = new CompletableFuture<WriteResult>();
        coordinator = request -> {
            if (!(request instanceof Lease)) {
                return reply;
            } else if (gone) {
                reply.complete(new WriteResult.NotTaken(WriteResult.Reason.LAPSED));
            }
            gone = true;
            return CompletableFuture.completedFuture(null);
        };

        assertThat(failureOf(this::write)).isEqualTo(SqlState.QUERY_CANCELED);
        Lease first = ((ToCoordinator.LeasedWrite) sent.getFirst()).lease();
        assertThat(sent).hasSize(3).endsWith(first.revoked());
        assertThat(((Lease) sent.get(1)).untilNanos()).isGreaterThan(first.untilNanos());
    }

    @Test
    void norIsItRenewedOnceARightHasGone() {
        var reply = new CompletableFuture<WriteResult>();
        coordinator = request -> {
            if (!(request instanceof Lease)) {
                return reply;
            }
            reply.complete(new WriteResult.NotTaken(WriteResult.Reason.LAPSED));
            return CompletableFuture.completedFuture(null);
        };
        Runnable right = () -> {
            if (!sent.isEmpty()) {
                throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "revoked");
            }
        };

        assertThat(failureOf(() -> Requester.current().relyingOn(List.of(right)).run(this::write)))
                .isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE);
        assertThat(sent)
                .hasSize(2)
                .endsWith(((ToCoordinator.LeasedWrite) sent.getFirst()).lease().revoked());
    }

    @Test
    void anErrorComesOnlyOnceNoTryCanActAnyMore() {
        var reply = new CompletableFuture<Void>();
        coordinator = _ -> {
            // After two renewals, the lease outlasts a command's patience.
            if (sent.size() == 3) {
                reply.completeExceptionally(new TransportException("it is cut off"));
            }
            return reply;
        };

        assertThat(failureOf(this::changeOwnPassword)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
        assertThat(((Lease) sent.getLast()).untilNanos()).isLessThanOrEqualTo(System.nanoTime());
    }

    @Test
    void aSlowRequestGetsALongerLease() {
        coordinator = _ -> CompletableFuture.completedFuture(
                sent.size() == 1 ? ToCoordinator.Answer.LAPSED : new ToCoordinator.Answer("done"));

        assertThat(commands.send(MembershipApi.DRAIN.name(), "{}")).isEqualTo("done");
        assertThat(leaseOf(sent.get(1)).untilNanos() - leaseOf(sent.get(0)).untilNanos())
                .isGreaterThanOrEqualTo(Lease.USUAL.toNanos());
    }

    @Test
    void aDroppedUserCannotSetThePasswordOfANewOneOfThatName() {
        login = new Logins(cache, Optional.empty())
                .check("app", _ -> true, "here")
                .orElseThrow();
        coordinator = _ -> {
            users = users.after(change(UserChange.Kind.DROP)).after(change(UserChange.Kind.CREATE));
            return CompletableFuture.failedFuture(
                    new SqlException(SqlState.SERIALIZATION_FAILURE, "changed meanwhile"));
        };

        assertThat(failureOf(this::changeOwnPassword)).isEqualTo(SqlState.INVALID_AUTHORIZATION);
        assertThat(sent).hasSize(1);
        assertThat(Json.read(((ToCoordinator.Command) sent.getFirst()).json(), UserApi.OwnPassword.class)
                        .usersVersion())
                .contains(1L);
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 3"})
    void aChangeOfUsersWhoseAnswerIsLostTakesEffectOnceAndGivesNoError(boolean wasMade, int tries) {
        coordinator = command -> {
            var request = Json.read(((ToCoordinator.Command) command).json(), UserApi.OwnPassword.class);
            if (sent.size() == 1) {
                change(wasMade ? request.changeId().orElseThrow() : 1);
                change(2);
                return CompletableFuture.failedFuture(new SqlException(SqlState.CLUSTER_UNAVAILABLE, "deposed"));
            }
            return request.usersVersion().orElseThrow() == users.version()
                    ? CompletableFuture.completedFuture(new ToCoordinator.Answer("{}"))
                    : CompletableFuture.failedFuture(
                            new SqlException(SqlState.SERIALIZATION_FAILURE, "changed meanwhile"));
        };

        new Requester(login, () -> false).run(this::changeOwnPassword);

        assertThat(sent).filteredOn(ToCoordinator.Command.class::isInstance).hasSize(tries);
    }

    private void change(long id) {
        users = users.after(change(UserChange.Kind.ALTER)).madeBy(id, users);
    }

    private void write() {
        var _ = new WriteSender(1, link, Duration.ZERO, Format::featureLevel)
                .send(new Write(List.of(), List.of(), List.of(), Optional.empty()));
    }

    private void changeOwnPassword() {
        var _ = commands.send(
                UserApi.CHANGE_OWN_PASSWORD.name(),
                Json.write(new UserApi.OwnPassword("app", ScramVerifier.of("mine"))));
    }

    private SqlState failureOf(Runnable request) {
        return catchThrowableOfType(SqlException.class, () -> new Requester(login, () -> gone).run(request))
                .state();
    }

    private static Lease leaseOf(Object command) {
        return ((ToCoordinator.Command) command).lease().orElseThrow();
    }

    private static UserChange change(UserChange.Kind kind) {
        return new UserChange(kind, "app", Optional.empty(), Optional.of(ScramVerifier.of("secret")));
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        if (endpoint.equals(ToCoordinator.USERS)) {
            return CompletableFuture.completedFuture(endpoint.reply().cast(users));
        }
        sent.add(request);
        return coordinator.apply(request).thenApply(endpoint.reply()::cast);
    }
}
