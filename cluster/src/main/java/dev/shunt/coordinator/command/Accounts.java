package dev.shunt.coordinator.command;

import dev.shunt.admin.UserApi;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Step;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists and changes the users in the ledger. */
final class Accounts {
    private static final Logger LOG = LoggerFactory.getLogger(Accounts.class);

    private final LeaderTerm term;

    Accounts(LeaderTerm term) {
        this.term = term;
    }

    UserApi.UserList list() {
        return new UserApi.UserList(
                term.state().users().accounts().stream()
                        .map(account ->
                                new UserApi.User(account.name(), account.role(), account.groups(), account.group()))
                        .toList(),
                term.state().users().droppedNames());
    }

    CompletableFuture<UserApi.Changed> changeOwnPassword(UserApi.OwnPassword request) {
        return change(new UserApi.ChangeUser(
                request.author(),
                UserChange.ofPassword(request.author(), request.verifier()),
                request.usersVersion(),
                request.changeId()));
    }

    CompletableFuture<UserApi.Changed> change(UserApi.ChangeUser request) {
        UserChange change = request.change();
        Users users = term.state().users();
        if (request.usersVersion()
                .filter(expected -> expected != users.version())
                .isPresent()) {
            throw changedMeanwhile();
        }
        Users changed = users.after(change, hasGrants(), isInRestore());
        Users next = request.changeId().map(id -> changed.madeBy(id, users)).orElse(changed);
        return term.append(new Step.ChangeUsers(next)).thenApply(verdict -> {
            if (!verdict.applied()) {
                throw changedMeanwhile();
            }
            LOG.info(
                    "{} changed user {}, who {}",
                    request.author(),
                    change.name(),
                    next.find(change.name())
                            .map(account -> account.group()
                                    ? "is a role"
                                    : "has the role " + account.role().sqlName()
                                            + account.groups().stream()
                                                    .map(", "::concat)
                                                    .collect(Collectors.joining()))
                            .orElse("is gone"));
            return new UserApi.Changed(next.version());
        });
    }

    private Predicate<String> hasGrants() {
        return Grantees.in(term.state().journal())::contains;
    }

    private boolean isInRestore() {
        return term.state().isInRestore();
    }

    private static SqlException changedMeanwhile() {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "the users were changed meanwhile; try again");
    }
}
