package dev.shunt.gateway;

import dev.shunt.admin.Json;
import dev.shunt.admin.Procedures;
import dev.shunt.admin.UserApi;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.Answer;
import dev.shunt.protocol.ToCoordinator.Command;
import dev.shunt.security.Requester;
import dev.shunt.security.Role;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Takes commands to the coordinator. Any that may change something goes as a {@link LeasedRequest}. */
final class CommandSender {
    /** The command line has other nodes to try, and should hear why this one cannot help. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** For a change of users that others keep getting ahead of. */
    private static final Duration PATIENCE_AMONG_RIVALS = Duration.ofSeconds(10);

    private final CoordinatorLink coordinator;
    private final UserCache users;

    CommandSender(CoordinatorLink coordinator, UserCache users) {
        this.coordinator = coordinator;
        this.users = users;
    }

    String send(String name, String json) {
        boolean changesUsers = UserApi.CHANGES.contains(name);
        if (!changesUsers && !Procedures.roleFor(name).includes(Role.WRITE)) {
            return coordinator
                    .ask(ToCoordinator.ADMINISTER, new Command(name, json), PATIENCE)
                    .json();
        }
        var request = new LeasedRequest(coordinator);
        try {
            Answer answer = changesUsers
                    ? changeUsers(request, name, json)
                    : coordinator.ask(() -> attempt(request, name, json), PATIENCE);
            return answer.json();
        } finally {
            request.awaitLapse();
        }
    }

    /**
     * The change is made to the very version of the users that lets its author make it, or not at all. So a repeat after an unanswered try
     * cannot undo what another admin has done since.
     */
    private Answer changeUsers(LeasedRequest request, String name, String json) {
        long deadline = System.nanoTime() + PATIENCE_AMONG_RIVALS.toNanos();
        while (true) {
            long version = users.fetch(PATIENCE).version();
            // Were this judged by a later version, the change would be refused.
            Requester.current().login().require(Procedures.roleFor(name), name);
            long id = ThreadLocalRandom.current().nextLong();
            String expecting =
                    Json.with(Json.with(json, "users_version", Long.toString(version)), "change_id", Long.toString(id));
            try {
                return coordinator.change(() -> attempt(request, name, expecting), PATIENCE);
            } catch (SqlException failure) {
                Optional<Long> winner =
                        failure.state() == SqlState.OUTCOME_UNKNOWN ? changeThatMade(version + 1) : Optional.empty();
                if (winner.equals(Optional.of(id))) {
                    return new Answer(Json.write(new UserApi.Changed(version + 1)));
                }
                boolean wasOvertaken = winner.isPresent() || failure.state() == SqlState.SERIALIZATION_FAILURE;
                if (!wasOvertaken || System.nanoTime() - deadline > 0) {
                    throw failure;
                }
            }
        }
    }

    /** Empty if nobody can say just now. */
    private Optional<Long> changeThatMade(long version) {
        try {
            return coordinator.isInTouch() ? users.fetch(PATIENCE).changeThatMade(version) : Optional.empty();
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    private Optional<CompletableFuture<Answer>> attempt(LeasedRequest request, String name, String json) {
        return request.attempt(
                        lease -> coordinator.attempt(ToCoordinator.ADMINISTER, new Command(name, json, lease)),
                        Answer.LAPSED::equals)
                .map(reply -> reply.thenApply(CommandSender::unlessLapsed));
    }

    private static Answer unlessLapsed(Answer answer) {
        if (answer.equals(Answer.LAPSED)) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "requests take too long to reach the coordinator");
        }
        return answer;
    }
}
