package dev.shunt.simulation.audit;

import dev.shunt.change.Blocker;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Submission;
import dev.shunt.protocol.Publication;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Expected;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A request starts one migration, which goes live unless it was cancelled or fails, and is reported as it ended.
 * Its swap makes its own edits and no others, whatever has gone live since it was asked for.
 */
public final class MigrationAudit implements Observer {
    private final World world;
    private final WriteAudit writes;
    private final Map<String, Definition> requested = new HashMap<>();
    private final Map<String, Set<String>> onlyEdits = new HashMap<>();
    private final Map<Long, String> tokens = new HashMap<>();
    private final Map<Long, Set<String>> edited = new HashMap<>();
    private final Set<Long> cancelled = new HashSet<>();
    private final Map<Long, Long> versionByMigration = new HashMap<>();
    private final List<Expected> versions = new ArrayList<>(List.of(Expected.NOTHING));
    private final Set<Long> rolledBack = new HashSet<>();
    private final Map<Long, Integer> versionsWhenAsked = new HashMap<>();
    private final Map<String, Integer> versionsWhenSent = new HashMap<>();
    private final Set<Long> begun = new HashSet<>();

    /** Those that have had to begin again, and have not been reported as held since, with when they last began. */
    private final Map<Long, Long> restarting = new HashMap<>();

    /** Those that have fallen behind, and have not been served since. */
    private final Set<Long> behind = new HashSet<>();

    /** Those that only build views again which are set aside, as the cluster would do anyway. */
    private final Set<Long> mending = new HashSet<>();

    /** Those that had nothing left to do when they came out of the queue. */
    private final Set<Long> foundLive = new HashSet<>();

    /** For each version that a rebuild began from, the point that had been published by then. */
    private final Map<Long, CommitPoint> publishedAtFreeze = new HashMap<>();

    private final Set<Long> rebuilds = new HashSet<>();
    private final Map<Long, Set<String>> stoppedByVersion = new HashMap<>();

    private final Set<Long> awaitingPromotion = new HashSet<>();
    private final Set<Long> holds = new HashSet<>();
    private final Set<Long> reportedHeld = new TreeSet<>();
    private final Set<SetAside.Cause> expectedCauses = EnumSet.noneOf(SetAside.Cause.class);
    private boolean anySetAside;
    private boolean expectsReplanning;
    private boolean expectsOtherSemantics;
    private long versionReportedDone;

    MigrationAudit(World world, WriteAudit writes) {
        this.world = world;
        this.writes = writes;
    }

    /** Gives the request's token. */
    public String requesting(Definition definition) {
        String token = "request-" + requested.size();
        requested.put(token, definition);
        versionsWhenSent.put(token, versions.size());
        return token;
    }

    /** The same, for a request that is to edit only the definition which has this feature. */
    public String requestingOnly(Feature feature) {
        String token = requesting(Definition.PLAIN.toggle(feature));
        onlyEdits.put(token, Set.of(feature.definition()));
        return token;
    }

    public String requestingNothing() {
        String token = requesting(Definition.PLAIN);
        onlyEdits.put(token, Set.of());
        return token;
    }

    public void cancelling(long migration) {
        cancelled.add(migration);
    }

    /** Otherwise no fault, replay or ordinary write may set a view aside. */
    public void expectSetAside(SetAside.Cause... causes) {
        expectedCauses.addAll(List.of(causes));
    }

    /** Otherwise a migration without edits only builds what is set aside. */
    public void expectReplanning() {
        expectsReplanning = true;
    }

    /** What another release has computed is set aside, and a migration that builds on it begins again. */
    public void expectOtherSemantics() {
        expectsOtherSemantics = true;
        expectSetAside(SetAside.Cause.OTHER_SEMANTICS);
    }

    public void promoting(long migration) {
        awaitingPromotion.remove(migration);
    }

    /** The migrations that have been reported as held, and whose end nobody has asked for. */
    List<Long> surelyHeld() {
        return reportedHeld.stream().filter(this::isUndisturbed).toList();
    }

    boolean isUndisturbed(long migration) {
        return awaitingPromotion.contains(migration)
                && !cancelled.contains(migration)
                && reportedHeld.contains(migration)
                && !restarting.containsKey(migration);
    }

    /** Nothing has been written yet to the tables and columns that they add. */
    Expected expectedOfHeld(List<Long> migrations, long version) {
        Definition held = expected(version).definition();
        for (long migration : migrations) {
            held = madeTo(held, migration);
        }
        return expected(version).followedBy(held, Long.MAX_VALUE);
    }

    public void reported(MigrationReport report) {
        if (report.phase() == Phase.HELD && !behind.contains(report.id())) {
            reportedHeld.add(report.id());
            restarting.remove(report.id(), report.startedAtMillis());
        }
        boolean swapped = versionByMigration.containsKey(report.id()) && !rolledBack.contains(report.id());
        world.check(report.phase() != Phase.REFUSED, "%s was refused", report);
        world.check(
                report.phase() != Phase.DONE || swapped || foundLive.contains(report.id()),
                "%s was never swapped in",
                report);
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
                                && stoppedByVersion
                                        .get(publication.version())
                                        .containsAll(freeze.views().stream()
                                                .map(view -> view.replace(Catalog.held(""), ""))
                                                .toList())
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

    /** Whether the view was dropped, or had other columns, in some version from one to another. */
    public boolean changesColumns(String view, long from, long to) {
        return Stream.of(Feature.values())
                .filter(feature -> switch (feature) {
                    case HIGHER_FLOOR, OTHER_KEY, TEXT_KEYS, TEXT_COUNTERS -> false;
                    case SMALL_REGIONS -> view.equals("by_region");
                    case NOTES -> view.equals("topics");
                    case WEIGHTS -> view.equals("loads");
                    case DOUBLED_COUNT, LARGEST_AMOUNT, COARSE_SPREAD, FAILING -> view.equals(feature.definition());
                })
                .anyMatch(feature -> LongStream.rangeClosed(from, to)
                        .anyMatch(version -> expected(version).definition().has(feature)
                                != expected(from).definition().has(feature)));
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
            case Step.Enqueue(QueuedMigration entry) -> {
                world.count("migration: queued");
                note(
                        entry.id(),
                        entry.submission(),
                        entry.request().edits().orElseThrow().definitions().stream()
                                .map(DefinitionEdit::name)
                                .collect(Collectors.toSet()));
            }
            case Step.Dequeue step -> {
                world.check(
                        versions.stream()
                                .map(Expected::definition)
                                .skip(versionsWhenAsked.get(step.migration()) - 1)
                                .anyMatch(each -> madeTo(each, step.migration()).equals(each)),
                        "%s, though it had something to do",
                        step);
                foundLive.add(step.migration());
            }
            case Step.BeginMigration(Migration migration, var _) -> {
                world.check(begun.add(migration.id()), "migration %d began twice", migration.id());
                restarting.replace(migration.id(), migration.startedAtMillis());
                if (migration.edits().isEmpty()) {
                    world.check(anySetAside || expectsReplanning, "%s changes nothing", migration.submission());
                    mending.add(migration.id());
                    requested.putIfAbsent(migration.submission().token(), live());
                }
                note(migration.id(), migration.submission(), editsOnArrival(migration));
                // What somebody else has made live meanwhile is no longer this one's edit.
                edited.put(migration.id(), live().differencesFrom(madeTo(live(), migration.id())));
                if (!commit.before().journal().running().isEmpty()) {
                    world.count("migration: began beside another");
                }
                if (commit.after().journal().filling().size() > 1) {
                    world.count("migration: built beside another");
                }
                if (migration.hold()) {
                    world.check(migration.plan().rebuild().isEmpty(), "a hold stops views");
                    if (holds.add(migration.id())) {
                        awaitingPromotion.add(migration.id());
                    }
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
                        requested.get(migration.submission().token()),
                        migration.plan().tables());
            }
            case Step.Swap swap -> {
                Definition before = live();
                swapped(swap.migration(), commit.after().journal().live().number());
                Stream.of(Feature.values())
                        .filter(feature ->
                                !Feature.OF_VIEWS.contains(feature) && before.has(feature) != live().has(feature))
                        .forEach(feature -> world.count("swap: of a table, for " + feature));
                world.check(
                        !live().has(Feature.SMALL_REGIONS)
                                || writes.at(commit.end()).orElseThrow().hasOnlySmallRegions(),
                        "%s came after a write that does not fit",
                        swap);
            }
            case Step.RollBack step -> {
                world.check(!versionByMigration.containsKey(step.migration()), "%s came after the swap", step);
                rolledBack.add(step.migration());
                world.check(
                        cancelled.contains(step.migration())
                                || (expectedCauses.contains(SetAside.Cause.HEAVY_WRITE)
                                        && mending.contains(step.migration())
                                        && isAboutSettingAside(step.reason()))
                                || isOwnRebuildMakingWay(step)
                                || isAboutAMisfit(step.reason())
                                || madeTo(live(), step.migration()).has(Feature.FAILING),
                        "%s without cause",
                        step);
            }
            case Step.Requeue step -> {
                world.count("migration: begins again");
                world.check(
                        (anySetAside && mayMakeWay(step, commit))
                                || (expectsOtherSemantics && step.reason().contains("another release"))
                                || (expectedCauses.contains(SetAside.Cause.HEAVY_WRITE)
                                        && isAboutSettingAside(step.reason())),
                        "%s without cause",
                        step);
                begun.remove(step.migration());
                restarting.put(step.migration(), Long.MIN_VALUE);
                anySetAside |= rebuilds.remove(step.migration());
            }
            case Step.RefillHold step -> {
                world.check(!awaitingPromotion.contains(step.migration()), "%s without cause", step);
                begun.remove(step.migration());
                restarting.put(step.migration(), Long.MIN_VALUE);
            }
            case Step.FallBehind step -> {
                world.count("migration: falls behind");
                world.check(expectedCauses.contains(SetAside.Cause.HEAVY_WRITE), "%s without cause", step);
                behind.add(step.migration());
                reportedHeld.remove(step.migration());
            }
            case Step.BeginLoadRound _ -> world.count("behind: a load's round has begun");
            case Step.EndRound _ -> world.count("behind: a round has ended");
            case Step.Publish step -> step.publication().held().forEach(behind::remove);
            case Step.PublishInterim _ ->
                commit.before().journal().running().stream()
                        .filter(was -> !commit.after().journal().running().contains(was))
                        .forEach(was -> world.count("migration: left %s during a large load%s"
                                .formatted(was.phase(), was.migration().needsFilling() ? ", after a build" : "")));
            case Step.SetAsideStores step -> {
                world.check(expectedCauses.contains(step.cause()), "%s without cause", step);
                anySetAside = true;
            }
            default -> {}
        }
    }

    private void swapped(long migration, long version) {
        world.check(!awaitingPromotion.contains(migration), "migration %d went live without a promotion", migration);
        if (holds.contains(migration)) {
            world.count("swap: promoted");
        }
        world.check(
                !rolledBack.contains(migration) || rebuilds.contains(migration),
                "migration %d was swapped in after its rollback",
                migration);
        Definition definition = rolledBack.contains(migration) ? live() : madeTo(live(), migration);
        world.count(rolledBack.contains(migration) ? "swap: back from a rebuild" : "swap: forward");
        world.check(!definition.has(Feature.FAILING), "a failing view went live");
        world.check(versionByMigration.put(migration, version) == null, "migration %d was swapped twice", migration);
        world.check(version == versions.size(), "version %d is out of turn", version);
        versions.add(versions.getLast().followedBy(definition, version));
        // Views that another migration has stopped stay so in this version.
        if (!versionByMigration.keySet().containsAll(rebuilds)) {
            publishedAtFreeze.put(version, publishedAtFreeze.get(version - 1));
            stoppedByVersion.put(version, stoppedByVersion.get(version - 1));
        }
    }

    /**
     * A request's edits are its differences from the version that was live when it arrived, which a swap may have replaced while it was
     * planned. Only the coordinator knows that version. So it may be any since the request was sent, and is otherwise the live one.
     */
    private Set<String> editsOnArrival(Migration migration) {
        String token = migration.submission().token();
        Definition wanted = requested.get(token);
        Definition made = live().taking(
                        migration.edits().stream().map(DefinitionEdit::name).collect(Collectors.toSet()), wanted);
        return versions.stream()
                .skip(versionsWhenSent.getOrDefault(token, versions.size()) - 1)
                .map(version -> version.definition().differencesFrom(wanted))
                .filter(edits -> live().taking(edits, wanted).equals(made))
                .reduce((_, later) -> later)
                .orElseGet(() -> live().differencesFrom(wanted));
    }

    /** The first time that a migration is seen, be it queued or begun. */
    private void note(long migration, Submission submission, Set<String> definitions) {
        if (!tokens.containsKey(migration)) {
            world.check(!tokens.containsValue(submission.token()), "%s began twice", submission.token());
            tokens.put(migration, submission.token());
            edited.put(migration, onlyEdits.getOrDefault(submission.token(), definitions));
            versionsWhenAsked.put(migration, versions.size());
        }
    }

    private Definition madeTo(Definition live, long migration) {
        return live.taking(edited.get(migration), requested.getOrDefault(tokens.get(migration), live));
    }

    /** Only for the cluster's own rebuild, if that waits for it, and never at the cost of a window. A hold also does for a person's. */
    private boolean mayMakeWay(Step.Requeue step, Commit commit) {
        Journal journal = commit.before().journal();
        Migration migration = journal.running(step.migration()).orElseThrow().migration();
        List<Long> inTheWay = journal.queue().entries().stream()
                .filter(entry -> entry.submission().initiator().isTheCluster()
                        || (migration.hold()
                                && entry.claim().onlyBuildsAgain()
                                && !entry.submission().hold()))
                .flatMap(entry -> journal.blockersOf(entry.id(), entry.claim()).stream())
                .map(Blocker::migration)
                .toList();
        // It starts from nothing, and after all others that are in the way. Its window must hold that, with room to
        // spare.
        double seconds = inTheWay.stream()
                .flatMap(id -> journal.running(id).stream())
                .mapToDouble(running -> running.migration().estimate().upperSeconds())
                .sum();
        boolean keepsItsWindow = migration.windowMillis().stream()
                .allMatch(window -> window - (step.atMillis() - migration.startedAtMillis()) > 2 * 1000 * seconds);
        boolean canWait = migration.hold() || keepsItsWindow;
        return canWait && inTheWay.contains(step.migration());
    }

    private boolean isOwnRebuildMakingWay(Step.RollBack step) {
        return mending.contains(step.migration()) && step.reason().contains("made way");
    }

    /** Whether it names the one row that may not fit. */
    public boolean isAboutAMisfit(String reason) {
        boolean names = reason.contains("customers fails on the row (1, 32768)");
        if (names) {
            world.count("migration: stopped by a row that does not fit");
        }
        return names;
    }

    private static boolean isAboutSettingAside(String reason) {
        return reason.contains("changes too many of its rows");
    }
}
