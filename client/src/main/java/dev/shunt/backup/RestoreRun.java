package dev.shunt.backup;

import dev.shunt.admin.Backup;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Problem;
import dev.shunt.admin.RestoreFence;
import dev.shunt.admin.RestoreTable;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.UserApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Restores a backup into an empty cluster: the tables, their rows, then the views, the users and the sources. Until the
 * end the graph has one more table, named after the backup. It shows that the restore is unfinished, and lets the same
 * command carry on where any other cluster with tables is refused. Its text names the run, for {@link RestoreFence}.
 */
public final class RestoreRun {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());

    /** A marker with this column is from a release that refuses clients' writes and migrations for as long as it is live. */
    private static final String FENCED = "fenced BOOLEAN";

    /** The cluster will not take the backup, or not as it stands. */
    public static final class Refused extends IOException {
        Refused(String why) {
            super(why);
        }
    }

    private final AdminClient cluster;
    private final BackupFolder folder;
    private final Manifest manifest;
    private final Backup.Contents contents;
    private final Consumer<String> commentary;
    private final SourceFile marker;
    private final LoadGate gate;
    private final String author = System.getProperty("user.name");

    /** The marker that is live, as far as this run knows: that of an earlier run, until it has put its own there. */
    private Optional<SourceFile> liveMarker = Optional.empty();

    /** Throws unless the backup is whole. */
    public RestoreRun(AdminClient cluster, BackupFolder folder, Consumer<String> commentary) throws IOException {
        this.cluster = cluster;
        this.folder = folder;
        this.commentary = commentary;
        manifest = folder.check();
        contents = manifest.contents();
        String frontiers = Optional.ofNullable(contents.sources().get(ExpiryState.NAME))
                .map(saved -> ", "
                        + ExpiryState.restoredFrom(saved, contents.tables()).asColumnOfMarker())
                .orElse("");
        marker = RestoreTable.MARKER.definition(
                manifest.id(), ", \"run %s\" BOOLEAN, %s%s".formatted(UUID.randomUUID(), FENCED, frontiers));
        gate = LoadGate.of(manifest);
    }

    /** Throws for what is wrong with the backup itself, which a restore would find only on its way. */
    public static Manifest check(BackupFolder folder) throws IOException {
        Manifest manifest = folder.check();
        try {
            var _ = new Planner().plan(GraphVersion.EMPTY, manifest.contents().graph(), OPTIONS, 1);
        } catch (SqlException | Refusal unplanned) {
            throw new Refused("The backup is whole, but its graph could not be applied: " + unplanned.getMessage());
        }
        return manifest;
    }

    public Manifest restore(int jobsPerNode) throws IOException {
        Optional<SourceFile> earlier = findMarker();
        if (earlier.isPresent()) {
            cluster.status().migration().ifPresent(running -> cluster.follow(running, _ -> {}));
            liveMarker = findMarker();
            if (liveMarker.isEmpty()) {
                checkFinishedBy(earlier.get());
                return manifest;
            }
            checkIsFenced(liveMarker.get());
        }
        StatusApi.Status status = cluster.status();
        if (liveMarker.isEmpty()
                && (status.tables() + status.views() > 0 || !status.sources().isEmpty())) {
            throw new Refused("The cluster is not empty, so nothing was restored. Start a new one for the backup.");
        }
        checkKindsOfUsers();
        // Sources come last, and once they run the backup's rows would undo their changes.
        // So do the frontiers of expiry, behind which some of those may lie.
        if (status.sources().isEmpty()
                && status.expiry().filter(ExpiryApi.Report::paused).isEmpty()) {
            loadUnder(tablesOnly(), status, jobsPerNode);
            commentary.accept("Filling the views.");
            try {
                // This also drops the gate, before a source or a client can write a newer row.
                apply(with(contents.graph(), marker));
            } catch (Refused unfilled) {
                loadThroughViews(unfilled, status, jobsPerNode);
            }
        } else if (!namesIn(cluster.liveSources()).equals(namesIn(with(contents.graph(), marker)))) {
            throw new Refused(
                    "A source was declared before the rows and views were restored. Remove it, and restore again.");
        } else {
            apply(with(contents.graph(), marker));
        }
        restoreUsers();
        checkNotTakenOver();
        cluster.restoreSources(new Backup.RestoreSources(contents.sources(), contents.tables(), manifest.slots()))
                .changes()
                .forEach(commentary);
        apply(contents.graph(), RestoreFence.lastToken(marker));
        return manifest;
    }

    private Optional<SourceFile> findMarker() {
        return cluster.liveSources().stream()
                .filter(file -> file.path().equals(marker.path()))
                .filter(file -> RestoreTable.MARKER.nameIn(List.of(file)).isPresent())
                .findFirst();
    }

    private void checkFinishedBy(SourceFile earlierMarker) throws Refused {
        if (cluster.migrationOf(RestoreFence.lastToken(earlierMarker))
                .filter(last -> cluster.follow(last, _ -> {}).phase() == Phase.DONE)
                .isEmpty()) {
            throw new Refused(
                    "Another migration has ended the restore, so the cluster may lack rows, users and sources of the backup."
                            + " See shunt history, or start a new cluster for the backup.");
        }
    }

    private static void checkIsFenced(SourceFile earlierMarker) throws Refused {
        if (!earlierMarker.text().contains(FENCED)) {
            throw new Refused(
                    "An earlier release began this restore, and may have taken writes since, which the backup's"
                            + " rows would undo. So nothing was restored. Start a new cluster for the backup; or, to keep this"
                            + " one as it is, apply its graph without any %s or %s table."
                                    .formatted(RestoreTable.MARKER.nameFor("*"), RestoreTable.GATE.nameFor("*")));
        }
    }

    private static SortedSet<String> namesIn(List<SourceFile> graph) {
        return WrittenDefinition.allIn(graph).stream()
                .map(WrittenDefinition::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** For the steps that the cluster does not fence itself. */
    private void checkNotTakenOver() throws Refused {
        if (!findMarker().equals(liveMarker)) {
            throw new Refused(RestoreFence.REFUSAL);
        }
    }

    private void loadUnder(List<SourceFile> graph, StatusApi.Status status, int jobsPerNode) throws IOException {
        apply(with(graph, marker, gate.definition()));
        load(status, jobsPerNode);
    }

    /**
     * No migration fills a view that is too large, or that throws. So the views are made over empty tables, and the rows
     * then set aside those that they had set aside in the original.
     */
    private void loadThroughViews(Refused unfilled, StatusApi.Status status, int jobsPerNode) throws IOException {
        checkNotTakenOver();
        commentary.accept(
                "The views could not be filled, so the rows are loaded again, through them. " + unfilled.getMessage());
        apply(List.of(marker));
        try {
            loadUnder(contents.graph(), status, jobsPerNode);
        } catch (IOException failure) {
            // The rows are worth more than the views.
            loadUnder(tablesOnly(), status, jobsPerNode);
            throw failure;
        }
        apply(with(contents.graph(), marker));
    }

    private List<SourceFile> tablesOnly() {
        return List.of(new SourceFile(
                "tables.sql",
                WrittenDefinition.allIn(contents.graph()).stream()
                        .filter(definition -> contents.tables().containsKey(definition.name()))
                        .map(definition -> definition.sql() + ";\n")
                        .collect(Collectors.joining())));
    }

    private static List<SourceFile> with(List<SourceFile> graph, SourceFile... more) {
        return Stream.concat(graph.stream(), Stream.of(more)).toList();
    }

    private void apply(List<SourceFile> graph) throws Refused {
        apply(graph, RestoreFence.newToken(liveMarker));
    }

    private void apply(List<SourceFile> graph, String token) throws Refused {
        MigrationApi.ApplyReply reply = cluster.apply(MigrationApi.ApplyRequest.of(
                new MigrationApi.PlanRequest(graph, OPTIONS, Optional.empty(), true).overwriting(true), token, author));
        Optional<String> trouble = reply.problem()
                .map(Problem::message)
                .or(() -> reply.migration()
                        .map(started -> cluster.follow(started, _ -> {}))
                        .filter(ended -> ended.phase() != Phase.DONE)
                        .map(MigrationReport::detail));
        if (trouble.isPresent()) {
            throw new Refused("The restore is unfinished, as its graph could not be applied: " + trouble.get());
        }
        liveMarker = Optional.of(marker);
    }

    private void load(StatusApi.Status status, int jobsPerNode) throws IOException {
        commentary.accept(String.format(Locale.ROOT, "Loading %,d rows.", manifest.rows()));
        List<String> addresses = status.nodes().stream()
                .filter(StatusApi.NodeStatus::up)
                .map(StatusApi.NodeStatus::endpoint)
                .toList();
        var waiting = new ConcurrentLinkedQueue<>(manifest.pieces().stream()
                .sorted(Comparator.comparingLong(Manifest.Piece::bytes).reversed())
                .toList());
        var waitingRuns = new ConcurrentLinkedQueue<>(manifest.tableRuns()
                .sorted(Comparator.comparingLong(table -> -table.runs().stream()
                        .mapToLong(run -> run.summary().bytes())
                        .sum()))
                .toList());
        var counter = new RowCounter(commentary);
        Jobs.runAll(addresses.stream()
                .flatMap(address -> Collections.nCopies(jobsPerNode, address).stream())
                .map(address -> new PieceLoader(cluster, address, folder, gate, waiting, waitingRuns, counter))
                .toList());
        Jobs.runAll(List.<Callable<Void>>of(() -> {
            compareCounts(addresses.getFirst());
            return null;
        }));
    }

    private void compareCounts(String address) throws SQLException, Refused {
        try (Connection connection = cluster.open(address);
                Statement statement = connection.createStatement()) {
            statement.execute("FLUSH");
            for (String table : contents.tables().keySet()) {
                long rows = Jobs.countRows(connection, table);
                if (rows != manifest.rowsOf(table)) {
                    throw new Refused(
                            "The restore is unfinished: %s has %d rows, and the backup %d. Has a client written to it?"
                                    .formatted(table, rows, manifest.rowsOf(table)));
                }
            }
        }
    }

    /** A user would get the grants of the backup's group of that name, and a group's members those of the backup's user. */
    private void checkKindsOfUsers() throws Refused {
        for (UserApi.User here : cluster.users()) {
            if (contents.users().stream()
                    .anyMatch(saved -> saved.name().equals(here.name()) && saved.group() != here.group())) {
                throw new Refused(
                        "\"%s\" is a %s here and a %s in the backup, whose grants it would get. Drop it, and restore again."
                                .formatted(here.name(), kindOf(here.group()), kindOf(!here.group())));
            }
        }
    }

    private static String kindOf(boolean group) {
        return group ? "role" : "user";
    }

    /** Users that the cluster has already stay as they are, so whoever restores is not locked out halfway. */
    private void restoreUsers() throws Refused {
        Set<String> present = cluster.users().stream().map(UserApi.User::name).collect(Collectors.toSet());
        checkKindsOfUsers();
        List<String> dropped = cluster.droppedUsers();
        List<Users.Account> groupsFirst = contents.users().stream()
                .sorted(Comparator.comparing(user -> !user.group()))
                .toList();
        for (Users.Account user : groupsFirst) {
            if (dropped.contains(user.name())) {
                commentary.accept("The %s \"%s\" is left out, as it was dropped during the restore."
                        .formatted(kindOf(user.group()), user.name()));
            } else if (!present.contains(user.name())) {
                checkNotTakenOver();
                var change = new UserChange(
                        user.group() ? UserChange.Kind.CREATE_GROUP : UserChange.Kind.CREATE,
                        user.name(),
                        Optional.of(user.role()),
                        user.verifier(),
                        user.groups().stream()
                                .filter(group -> !dropped.contains(group))
                                .toList());
                cluster.changeUser(new UserApi.ChangeUser(author, change));
            }
        }
        for (String name : contents.namesToRefuse()) {
            checkNotTakenOver();
            if (!present.contains(name)) {
                commentary.accept(
                        "No user or role can be named \"%s\" until its grants are deleted, as one of that name may have been dropped."
                                .formatted(name));
            }
            cluster.changeUser(new UserApi.ChangeUser(
                    author,
                    new UserChange(UserChange.Kind.REMEMBER_DROPPED, name, Optional.empty(), Optional.empty())));
        }
        commentary.accept("Restored the users.");
    }
}
