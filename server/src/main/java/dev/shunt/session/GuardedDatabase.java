package dev.shunt.session;

import static dev.shunt.session.access.Access.FAILOVER_PATIENCE;

import dev.shunt.admin.Initiator;
import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Procedures;
import dev.shunt.admin.RecoveryApi;
import dev.shunt.admin.Requests;
import dev.shunt.admin.UserApi;
import dev.shunt.database.Changelog;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Database.TableKeys;
import dev.shunt.database.Load;
import dev.shunt.database.RowLocks;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.security.Login;
import dev.shunt.security.Requester;
import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * The database as one user may use it. Whatever serves a client holds only this, and a new method of {@link Database} does not compile
 * until it is given a role here. Which tables and views a statement may use is for {@link dev.shunt.session.access.Access} to say, as
 * a snapshot is read by stores, which views share with their inputs.
 */
public record GuardedDatabase(Database database, Login login) implements Database {
    static final String WRITING = "writing without a grant";

    /** The command line tries again by itself, and on other nodes. */
    private static final Duration COMMAND_PATIENCE = Duration.ofSeconds(1);

    /** These must answer when there is no coordinator to confirm a login. */
    private static final Set<String> FOR_OUTAGES = Set.of(RecoveryApi.DIAGNOSE.name(), RecoveryApi.VOUCH.name());

    @Override
    public int featureLevel() {
        return database.featureLevel();
    }

    @Override
    public Catalog recentCatalog() {
        login.require(Role.NONE, "reading");
        return database.recentCatalog();
    }

    @Override
    public Snapshot snapshot(CommitPoint atLeast) {
        login.requireConfirmed(Role.NONE, "reading", FAILOVER_PATIENCE);
        return database.snapshot(atLeast);
    }

    @Override
    public Snapshot flushedSnapshot() {
        login.requireConfirmed(Role.NONE, "reading", FAILOVER_PATIENCE);
        return database.flushedSnapshot();
    }

    @Override
    public FoundKeys findKeys(List<TableKeys> keys) {
        login.requireConfirmed(Role.NONE, "reading", FAILOVER_PATIENCE);
        return database.findKeys(keys);
    }

    @Override
    public boolean mayHaveBeenReplaced(List<Write.KeyRead> counted) {
        requireWriter();
        return database.mayHaveBeenReplaced(counted);
    }

    @Override
    public FoundKeys lockAndFind(RowLocks locks, List<TableKeys> toLock, List<TableKeys> toFind) {
        confirmWriter();
        return database.lockAndFind(locks, toLock, toFind);
    }

    @Override
    public Optional<LatestRows> findRows(TableKeys keys, boolean inTurn) {
        confirmWriter();
        return database.findRows(keys, inTurn);
    }

    /** Whoever took the turn may end it, whatever has become of their role. */
    @Override
    public void endTurn(TableKeys key) {
        database.endTurn(key);
    }

    private void confirmWriter() {
        login.requireConfirmed(Role.NONE, WRITING, FAILOVER_PATIENCE);
        requireWriter();
    }

    private void requireWriter() {
        Users.Account account = login.requireAccount();
        if (!account.role().includes(Role.WRITE)
                && database.recentCatalog()
                        .grants()
                        .ofWriters(account.grantees())
                        .findAny()
                        .isEmpty()) {
            login.require(Role.WRITE, WRITING);
        }
    }

    @Override
    public boolean isLoadAwaited(CommitPoint from) {
        requireWriter();
        return database.isLoadAwaited(from);
    }

    @Override
    public RowLocks rowLocks() {
        requireWriter();
        return database.rowLocks();
    }

    @Override
    public Snapshot latestSnapshot(CommitPoint atLeast, boolean flush) {
        login.requireConfirmed(Role.NONE, "reading", FAILOVER_PATIENCE);
        return database.latestSnapshot(atLeast, flush);
    }

    @Override
    public Snapshot flush(CommitPoint atLeast) {
        login.requireConfirmed(Role.NONE, "reading", FAILOVER_PATIENCE);
        return database.flush(atLeast);
    }

    @Override
    public Changelog changelog(String view) {
        login.requireConfirmed(Role.NONE, "reading", FAILOVER_PATIENCE);
        return database.changelog(view);
    }

    @Override
    public Snapshot backupPart(String handle) {
        login.requireConfirmed(Role.ADMIN, "a backup", FAILOVER_PATIENCE);
        return database.backupPart(handle);
    }

    /** The transaction has just checked the very rights that its statements used, as it does for a load. */
    @Override
    public Outcome commit(Write write) {
        requireWriter();
        return database.commit(write);
    }

    @Override
    public Load beginLoad(LongConsumer memory) {
        requireWriter();
        return database.beginLoad(memory);
    }

    @Override
    public ScratchMap scratchMap(LongConsumer memory) {
        requireWriter();
        return database.scratchMap(memory);
    }

    @Override
    public long maxWriteBytes() {
        return database.maxWriteBytes();
    }

    @Override
    public Optional<String> slowIn() {
        return database.slowIn();
    }

    /** A proved name replaces the author that any request claims. Where nobody proves anything, the claim says more. */
    @Override
    public String administer(String command, String request) {
        if (FOR_OUTAGES.contains(command)) {
            login.require(Procedures.roleFor(command), command);
        } else {
            login.requireConfirmed(Procedures.roleFor(command), command, COMMAND_PATIENCE);
        }
        if (command.equals(RecoveryApi.VOUCH.name())) {
            login.requireAmongNodes(Procedures.roleFor(command), command);
        }
        return switch (login) {
            case Login.Proved proved -> administerAs(proved, command, Json.with(request, "author", proved.name()));
            case Login.Trusted _ -> database.administer(command, request);
        };
    }

    private String administerAs(Login.Proved proved, String command, String request) {
        if (command.equals(MigrationApi.APPLY.name())) {
            var apply = Requests.read(request, MigrationApi.ApplyRequest.class);
            if (Initiator.of(apply.token()) == Initiator.RESTORE) {
                login.require(Role.ADMIN, "a restore's migration");
            }
            // A declaration can have a node send any secret anywhere.
            if (apply.plan().declarations().isPresent()) {
                login.require(Role.ADMIN, "changing sources or sinks");
            }
        }
        // The console has no session that would have said who asks.
        String reply =
                new Requester(login, Requester.current().hasGone()).call(() -> database.administer(command, request));
        if (command.equals(UserApi.CHANGE_OWN_PASSWORD.name())) {
            proved.changedPasswordTo(
                    Json.read(request, UserApi.OwnPassword.class).verifier());
        } else if (command.equals(UserApi.CHANGE_USER.name())) {
            UserChange change = Json.read(request, UserApi.ChangeUser.class).change();
            change.verifier().filter(_ -> change.name().equals(proved.name())).ifPresent(proved::changedPasswordTo);
        }
        return reply;
    }
}
