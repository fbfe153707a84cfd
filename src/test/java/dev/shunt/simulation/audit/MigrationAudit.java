package dev.shunt.simulation.audit;

import dev.shunt.admin.Protocol.MigrationReport;
import dev.shunt.admin.Protocol.Phase;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.Step;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Expected;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A request starts one migration, which goes live unless it was cancelled or fails, and is reported as it ended. */
public final class MigrationAudit implements Observer {
    private final World world;
    private final Map<String, Definition> requested = new HashMap<>();
    private final Map<Long, String> tokens = new HashMap<>();
    private final Set<Long> cancelled = new HashSet<>();
    private final Map<Long, Long> versionByMigration = new HashMap<>();
    private final List<Expected> versions = new ArrayList<>(List.of(Expected.NOTHING));
    private long versionReportedDone;

    MigrationAudit(World world) {
        this.world = world;
    }

    /** Gives the request's token. */
    public String requesting(Definition definition) {
        String token = "request-" + requested.size();
        requested.put(token, definition);
        return token;
    }

    public void cancelling(long migration) {
        cancelled.add(migration);
    }

    public void reported(MigrationReport report) {
        boolean swapped = versionByMigration.containsKey(report.id());
        world.check(report.phase() != Phase.DONE || swapped, "%s was never swapped in", report);
        world.check(report.phase() != Phase.ROLLED_BACK || !swapped, "%s was swapped in", report);
        if (report.phase() == Phase.DONE && swapped) {
            versionReportedDone = Math.max(versionReportedDone, versionByMigration.get(report.id()));
        }
    }

    public Definition live() {
        return versions.getLast().definition();
    }

    public Definition prior() {
        return versions.get(versions.size() - 2).definition();
    }

    Expected expected(long version) {
        return versions.get((int) version);
    }

    long versionReportedDone() {
        return versionReportedDone;
    }

    @Override
    public void committed(Commit commit) {
        if (!commit.verdict().applied()) {
            return;
        }
        switch (commit.entry().step()) {
            case Step.BeginMigration(Migration migration, var _) -> {
                world.check(!tokens.containsValue(migration.token()), "%s began twice", migration.token());
                tokens.put(migration.id(), migration.token());
                world.trace(
                        "migrating to",
                        requested.get(migration.token()),
                        migration.plan().tables());
            }
            case Step.Swap(long migration) ->
                swapped(migration, commit.after().journal().live().number());
            case Step.RollBack step ->
                world.check(
                        cancelled.contains(step.migration())
                                || definitionOf(step.migration()).has(Feature.FAILING),
                        "%s without cause",
                        step);
            default -> {}
        }
    }

    private void swapped(long migration, long version) {
        world.check(!definitionOf(migration).has(Feature.FAILING), "a failing view went live");
        world.check(versionByMigration.put(migration, version) == null, "migration %d was swapped twice", migration);
        world.check(version == versions.size(), "version %d is out of turn", version);
        versions.add(versions.getLast().followedBy(definitionOf(migration), version));
    }

    private Definition definitionOf(long migration) {
        return requested.get(tokens.get(migration));
    }
}
