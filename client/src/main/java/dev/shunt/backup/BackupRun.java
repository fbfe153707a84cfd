package dev.shunt.backup;

import dev.shunt.admin.Backup;
import dev.shunt.admin.StatusApi;
import dev.shunt.client.AdminClient;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Takes one backup. A point does not survive a failover, so the run then starts over at a new one. */
public final class BackupRun {
    private static final int ATTEMPTS = 4;

    /** The cluster did not keep a point for as long as it takes to read it. */
    public static final class PointLost extends IOException {
        PointLost(String why) {
            super(
                    ("No backup was made: its point was lost %d times, last because %s%nA point is lost when a node fails, joins"
                                    + " or leaves, or lacks the memory to keep it. Try again when shunt status is healthy or writes are fewer.")
                            .formatted(ATTEMPTS, why));
        }
    }

    /** The cluster may lack rows, views, users or sources, so a copy of it must not pass for a backup. */
    public static final class UnfinishedRestore extends IOException {
        UnfinishedRestore(String marker) {
            super(("No backup was made: a restore is unfinished, as the table %s shows. Run that restore again.%n"
                            + "But if the cluster has been in use since, that would undo its writes: drop the table instead.")
                    .formatted(marker));
        }
    }

    private final AdminClient cluster;
    private final BackupFolder folder;
    private final Consumer<String> commentary;
    private final String id =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());

    public BackupRun(AdminClient cluster, BackupFolder folder, Consumer<String> commentary) {
        this.cluster = cluster;
        this.folder = folder;
        this.commentary = commentary;
    }

    /** If it fails, it leaves neither files nor slots. */
    public Manifest take(int jobsPerNode, boolean keepSlots) throws IOException {
        folder.claim();
        try {
            // A slot is confirmed only up to what has committed, so copies made before the point cannot be past it.
            Backup.Slots slots =
                    keepSlots ? cluster.keepSlots(new Backup.KeepSlots(id, true)) : new Backup.Slots(Map.of());
            Manifest manifest = persist(jobsPerNode, slots);
            folder.finish(manifest, cluster.history());
            return manifest;
        } catch (IOException | RuntimeException failure) {
            if (keepSlots) {
                dropSlots();
            }
            folder.discard();
            throw failure;
        }
    }

    private Manifest persist(int jobsPerNode, Backup.Slots slots) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return attempt(jobsPerNode, slots);
            } catch (Jobs.StatementFailed failure) {
                if (!failure.mayPass()) {
                    throw failure;
                } else if (attempt == ATTEMPTS) {
                    throw new PointLost(failure.getMessage());
                }
                commentary.accept("Starting over at a new point. " + failure.getMessage());
                folder.discard();
                LockSupport.parkNanos(Duration.ofSeconds(attempt).toNanos());
            }
        }
    }

    private Manifest attempt(int jobsPerNode, Backup.Slots slots) throws IOException {
        Backup.Begun begun = begin(jobsPerNode);
        long takenAt = System.currentTimeMillis();
        Backup.Contents contents = begun.contents();
        for (String table : contents.tables().keySet()) {
            if (Backup.isRestoreMarker(table)) {
                throw new UnfinishedRestore(table);
            }
        }
        commentary.accept(
                "Reading %d tables at point %d.".formatted(contents.tables().size(), contents.point()));
        Map<Integer, String> endpoints = cluster.status().nodes().stream()
                .collect(Collectors.toMap(StatusApi.NodeStatus::node, StatusApi.NodeStatus::endpoint));
        var counter = new RowCounter(commentary);
        Map<String, String> columnLists = Jobs.columnLists(contents.graph());
        var jobs = new ArrayList<Callable<List<Manifest.Piece>>>();
        for (Backup.Part part : begun.parts()) {
            int number = jobs.size();
            jobs.add(() -> {
                try (var reader = new PartReader(cluster.open(endpoints.get(part.node())), folder, number, counter)) {
                    return reader.read(part, columnLists);
                }
            });
        }
        List<Manifest.Piece> pieces = Jobs.runAll(jobs).stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(Manifest.Piece::file))
                .toList();
        return new Manifest(Format.BACKUP.version(), id, takenAt, contents, slots, pieces);
    }

    private Backup.Begun begin(int jobsPerNode) throws Jobs.StatementFailed {
        try {
            return cluster.beginBackup(new Backup.Begin(jobsPerNode));
        } catch (IllegalStateException refusal) {
            if (refusal.getCause() instanceof SQLException cause) {
                throw new Jobs.StatementFailed(cause);
            }
            throw refusal;
        }
    }

    private void dropSlots() {
        try {
            cluster.keepSlots(new Backup.KeepSlots(id, false));
        } catch (RuntimeException failure) {
            commentary.accept(
                    "Drop any slots named shunt_backup_%s_* yourself: %s".formatted(id, failure.getMessage()));
        }
    }
}
