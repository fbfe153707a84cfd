package dev.shunt.session;

import dev.shunt.admin.Json;
import dev.shunt.admin.Procedures;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Load;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.security.Login;
import dev.shunt.security.Role;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * The database as one user may use it. Whatever serves a client holds only this, so a new statement is checked without
 * its author's doing anything, and a new method of {@link Database} does not compile until it is given a role here.
 */
public record GuardedDatabase(Database database, Login login) implements Database {
    @Override
    public Catalog recentCatalog() {
        login.require(Role.READ, "reading");
        return database.recentCatalog();
    }

    @Override
    public Snapshot snapshot(CommitPoint atLeast) {
        login.require(Role.READ, "reading");
        return database.snapshot(atLeast);
    }

    @Override
    public Snapshot flushedSnapshot() {
        login.require(Role.READ, "reading");
        return database.flushedSnapshot();
    }

    @Override
    public Optional<FoundKeys> findKeys(Store.Table table, List<byte[]> keys, CommitPoint atLeast) {
        login.require(Role.READ, "reading");
        return database.findKeys(table, keys, atLeast);
    }

    @Override
    public Snapshot latestSnapshot(CommitPoint atLeast, boolean flush) {
        login.require(Role.READ, "reading");
        return database.latestSnapshot(atLeast, flush);
    }

    @Override
    public Snapshot backupPart(String handle) {
        login.require(Role.ADMIN, "a backup");
        return database.backupPart(handle);
    }

    @Override
    public Outcome commit(Write write) {
        login.require(Role.WRITE, "writing");
        return database.commit(write);
    }

    @Override
    public Load beginLoad(LongConsumer memory) {
        login.require(Role.WRITE, "writing");
        return database.beginLoad(memory);
    }

    @Override
    public ScratchMap scratchMap(LongConsumer memory) {
        login.require(Role.WRITE, "writing");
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
        login.require(Procedures.roleFor(command), command);
        return database.administer(
                command,
                switch (login) {
                    case Login.Proved proved -> Json.with(request, "author", proved.name());
                    case Login.Trusted _ -> request;
                });
    }
}
