package dev.shunt.simulation.audit;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.Publication;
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
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A request starts one migration, which goes live unless it was cancelled or fails, and is reported as it ended. */
public final class MigrationAudit implements Observer {
    private final World world;
    private final Map<String, Definition> requested = new HashMap<>();
    private final Map<Long, String> tokens = new HashMap<>();
    private final Set<Long> cancelled = new HashSet<>();
    private final Map<Long, Long> versionByMigration = new HashMap<>();
    private final List<Expected> versions = new ArrayList<>(List.of(Expected.NOTHING));
    private final Set<Long> rolledBack = new HashSet<>();

    /** For each version that a rebuild began from, the point that had been published by then. */
    private final Map<Long, CommitPoint> publishedAtFreeze = new HashMap<>();

    private final Set<Long> rebuilds = new HashSet<>();
    private final Map<Long, Set<String>> stoppedByVersion = new HashMap<>();

    private final Set<Long> awaitingPromotion = new HashSet<>();
    private final Map<Long, Expected> heldVersions = new HashMap<>();
    private long reportedHeld;
    private boolean expectsSetAside;
    private boolean anySetAside;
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

    /** Otherwise no fault, replay or ordinary write may set a view aside. */
    public void expectSetAside() {
        expectsSetAside = true;
    }

    public void promoting(long migration) {
        awaitingPromotion.remove(migration);
    }

    /** The migration that has been reported as held, if nobody has asked for its end. */
    Optional<Long> surelyHeld() {
        return Optional.of(reportedHeld).filter(this::isUndisturbed);
    }

    boolean isUndisturbed(long migration) {
        return awaitingPromotion.contains(migration) && !cancelled.contains(migration);
    }

    Expected expectedOfHeld(long migration) {
        return heldVersions.get(migration);
    }

    public void reported(MigrationReport report) {
        if (report.phase() == Phase.HELD) {
            reportedHeld = Math.max(reportedHeld, report.id());
        }
        boolean swapped = versionByMigration.containsKey(report.id()) && !rolledBack.contains(report.id());
        world.check(report.phase() != Phase.DONE || swapped, "%s was never swapped in", report);
        world.check(report.phase() != Phase.ROLLED_BACK || !swapped, "%s was swapped in", report);
        // A rebuild that is rolled back also ends in a swap, to the old definitions.
        if (report.phase().hasEnded() && versionByMigration.containsKey(report.id())) {
            versionReportedDone = Math.max(versionReportedDone, versionByMigration.get(report.id()));
        }
    }

    /** Only a rebuild freezes views, and never at a point that some read may have passed. */
    void frozen(Publication publication) {
        publication
                .freeze()
                .ifPresent(freeze -> world.check(
                        publishedAtFreeze.containsKey(publication.version())
                                && stoppedByVersion.get(publication.version()).containsAll(freeze.views())
                                && freeze.point().covers(publishedAtFreeze.get(publication.version()))
                                && publication.point().covers(freeze.point()),
                        "%s has no right to its freeze",
                        publication));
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
                if (migration
                        .plan()
                        .next()
                        .sources()
                        .equals(commit.before().journal().live().sources())) {
                    world.check(anySetAside, "%s changes nothing", migration.token());
                    requested.putIfAbsent(migration.token(), live());
                }
                if (migration.hold()) {
                    world.check(migration.plan().rebuild().isEmpty(), "a hold stops views");
                    awaitingPromotion.add(migration.id());
                    heldVersions.put(
                            migration.id(),
                            versions.getLast().followedBy(definitionOf(migration.id()), versions.size()));
                }
                if (migration.plan().rebuild().isPresent()) {
                    rebuilds.add(migration.id());
                    stoppedByVersion.put(
                            commit.after().journal().live().number(),
                            migration.plan().tables().stream()
                                    .filter(table -> table.changeClass() == ChangeClass.REBUILD)
                                    .map(TableChange::name)
                                    .collect(Collectors.toSet()));
                    publishedAtFreeze.put(
                            commit.after().journal().live().number(),
                            commit.after().published().point());
                }
                world.trace(
                        "migrating to",
                        requested.get(migration.token()),
                        migration.plan().tables());
            }
            case Step.Swap(long migration, var _) ->
                swapped(migration, commit.after().journal().live().number());
            case Step.RollBack step -> {
                world.check(!versionByMigration.containsKey(step.migration()), "%s came after the swap", step);
                rolledBack.add(step.migration());
                world.check(
                        cancelled.contains(step.migration())
                                || definitionOf(step.migration()).has(Feature.FAILING),
                        "%s without cause",
                        step);
            }
            case Step.SetAsideStores step -> {
                world.check(expectsSetAside, "%s without cause", step);
                anySetAside = true;
            }
            default -> {}
        }
    }

    private void swapped(long migration, long version) {
        world.check(!awaitingPromotion.contains(migration), "migration %d went live without a promotion", migration);
        if (heldVersions.containsKey(migration)) {
            world.count("swap: promoted");
        }
        world.check(
                !rolledBack.contains(migration) || rebuilds.contains(migration),
                "migration %d was swapped in after its rollback",
                migration);
        Definition definition = rolledBack.contains(migration) ? live() : definitionOf(migration);
        world.count(rolledBack.contains(migration) ? "swap: back from a rebuild" : "swap: forward");
        world.check(!definition.has(Feature.FAILING), "a failing view went live");
        world.check(versionByMigration.put(migration, version) == null, "migration %d was swapped twice", migration);
        world.check(version == versions.size(), "version %d is out of turn", version);
        versions.add(versions.getLast().followedBy(definition, version));
    }

    private Definition definitionOf(long migration) {
        return requested.get(tokens.get(migration));
    }
}
