package dev.shunt.backup;

import dev.shunt.admin.Backup;
import dev.shunt.admin.FileBackup;
import dev.shunt.admin.MembershipApi;
import dev.shunt.admin.RestoreTable;
import dev.shunt.admin.StatusApi;
import dev.shunt.client.AdminClient;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Takes one backup. A point does not survive a failover, so the run then takes a new one. As text it starts over, and as files it keeps those that it has. */
public final class BackupRun {
    private static final int ATTEMPTS = 4;
    private static final int ATTEMPTS_THAT_RESUME = 12;

    /** The cluster did not keep a point for as long as it takes to read it. */
    public static final class PointLost extends IOException {
        PointLost(int times, String why) {
            super(
                    ("No backup was made: its point was lost %d times, last because %s%nA point is lost when a node fails, joins"
                                    + " or leaves, or lacks the memory to keep it. Try again when shunt status is healthy or writes are fewer.")
                            .formatted(times, why));
        }
    }

    /** The cluster may lack rows, views, users or sources, so a copy of it must not pass for a backup. */
    public static final class UnfinishedRestore extends IOException {
        UnfinishedRestore(String marker) {
            super(("No backup was made: a restore is unfinished, as the table %s shows. Run that restore again,"
                            + " or drop the table to keep the cluster as it is.")
                    .formatted(marker));
        }
    }

    private final AdminClient cluster;
    private final BackupFolder folder;
    private final Consumer<String> commentary;
    private final String id =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());

    /** Present if the nodes copy their files. */
    private Optional<FileBackup.Target> target = Optional.empty();

    public BackupRun(AdminClient cluster, BackupFolder folder, Consumer<String> commentary) {
        this.cluster = cluster;
        this.folder = folder;
        this.commentary = commentary;
    }

    /** If it fails, it leaves neither files nor slots. */
    public Manifest take(int jobsPerNode, boolean keepSlots) throws IOException {
        folder.claim();
        return run(jobsPerNode, keepSlots);
    }

    /** Has the nodes copy the runs that the {@code earlier} backup lacks. If it fails, it leaves them for the next try. */
    public Manifest takeFiles(int jobsPerNode, boolean keepSlots, Optional<Path> earlier) throws IOException {
        Optional<String> interrupted = folder.unfinishedBackup();
        target = Optional.of(folder.claimForNodes(id, earlier));
        interrupted.filter(_ -> keepSlots).ifPresent(this::dropSlotsOf);
        return run(jobsPerNode, keepSlots);
    }

    private Manifest run(int jobsPerNode, boolean keepSlots) throws IOException {
        try {
            // A slot is confirmed only up to what has committed, so copies made before the point cannot be past it.
            Backup.Slots slots =
                    keepSlots ? cluster.keepSlots(new Backup.KeepSlots(id, true)) : new Backup.Slots(Map.of());
            slots.copies().values().forEach(slot -> commentary.accept("Made slot %s.".formatted(slot)));
            Manifest manifest = persist(jobsPerNode, slots);
            folder.finish(manifest, cluster.history());
            return manifest;
        } catch (IOException | RuntimeException failure) {
            if (keepSlots) {
                dropSlotsOf(id);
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
                } else if (attempt == (target.isPresent() ? ATTEMPTS_THAT_RESUME : ATTEMPTS)) {
                    throw new PointLost(attempt, failure.getMessage());
                }
                commentary.accept((target.isPresent() ? "Going on" : "Starting over") + " at a new point. "
                        + failure.getMessage());
                folder.discard();
                LockSupport.parkNanos(Duration.ofSeconds(attempt).toNanos());
            }
        }
    }

    private Manifest attempt(int jobsPerNode, Backup.Slots slots) throws IOException {
        Backup.Begun begun = begin(jobsPerNode);
        long takenAt = System.currentTimeMillis();
        Backup.Contents contents = begun.contents();
        Optional<String> marker = RestoreTable.MARKER.nameIn(contents.graph());
        if (marker.isPresent()) {
            throw new UnfinishedRestore(marker.get());
        }
        commentary.accept(
                "Reading %d tables at point %d.".formatted(contents.tables().size(), contents.point()));
        if (target.isPresent()) {
            List<Manifest.Runs> runs = readAll(
                    begun.parts(),
                    (reader, part) -> reader.haveCopied(part, contents.tables().keySet(), target.get()));
            return new Manifest(
                    Format.ofFileBackupAt(cluster.upgrade(new MembershipApi.Upgrade(false, false))
                            .featureLevel()),
                    id,
                    takenAt,
                    contents,
                    slots,
                    List.of(),
                    runs.stream().reduce(Manifest.Runs::plus));
        }
        Map<String, String> columnLists = Jobs.columnLists(contents.graph());
        List<Manifest.Piece> pieces = readAll(begun.parts(), (reader, part) -> reader.read(part, columnLists)).stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(Manifest.Piece::file))
                .toList();
        return new Manifest(Format.PORTABLE_BACKUP, id, takenAt, contents, slots, pieces);
    }

    private interface Reading<T> {
        T of(PartReader reader, Backup.Part part) throws SQLException, IOException;
    }

    private <T> List<T> readAll(List<Backup.Part> parts, Reading<T> reading) throws IOException {
        Map<Integer, String> endpoints = cluster.status().nodes().stream()
                .collect(Collectors.toMap(StatusApi.NodeStatus::node, StatusApi.NodeStatus::endpoint));
        var counter = new RowCounter(commentary);
        var jobs = new ArrayList<Callable<T>>();
        for (Backup.Part part : parts) {
            int number = jobs.size();
            jobs.add(() -> {
                try (var reader = new PartReader(cluster.open(endpoints.get(part.node())), folder, number, counter)) {
                    return reading.of(reader, part);
                }
            });
        }
        return Jobs.runAll(jobs);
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

    private void dropSlotsOf(String backup) {
        try {
            cluster.keepSlots(new Backup.KeepSlots(backup, false));
        } catch (RuntimeException failure) {
            commentary.accept(
                    "Drop any slots named shunt_backup_%s_* yourself: %s".formatted(backup, failure.getMessage()));
        }
    }
}
