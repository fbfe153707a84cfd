package dev.shunt.gateway;

import dev.shunt.admin.Backup;
import dev.shunt.admin.SavedSources;
import dev.shunt.algebra.ClockTables;
import dev.shunt.codec.Codec;
import dev.shunt.database.Standing;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.security.Users;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins the point of a backup, and divides it into parts that connections to any node can read side by side. Those pin
 * it too, so it needs no lease: when the backup ends or dies, so do their transactions.
 */
final class BackupPoints {
    private static final Logger LOG = LoggerFactory.getLogger(BackupPoints.class);
    private static final Duration TIME_TO_OPEN_PARTS = Duration.ofSeconds(20);

    record Part(Frontier frontier, List<Integer> shards) {
        static Part of(String handle) {
            try {
                return Codec.decode(Base64.getDecoder().decode(handle), Part.class);
            } catch (IllegalArgumentException | UncheckedIOException _) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "that is not the handle of a backup's part");
            }
        }

        String handle() {
            return Base64.getEncoder().encodeToString(Codec.encode(this));
        }
    }

    private final Supplier<ClusterSnapshot> snapshots;
    private final CoordinatorLink coordinator;
    private final IntSupplier featureLevel;

    BackupPoints(Supplier<ClusterSnapshot> snapshots, CoordinatorLink coordinator, IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
        this.snapshots = snapshots;
        this.coordinator = coordinator;
    }

    Backup.Begun begin(Backup.Begin request) {
        ClusterSnapshot snapshot = snapshots.get();
        CompletableFuture.delayedExecutor(TIME_TO_OPEN_PARTS.toMillis(), TimeUnit.MILLISECONDS)
                .execute(snapshot::close);
        Backup.Contents contents = contents(snapshot);
        LOG.info("a backup begins at point {} of version {}", contents.point(), contents.version());
        return new Backup.Begun(contents, parts(snapshot.frontier(), Math.max(1, request.partsPerNode())));
    }

    private Backup.Contents contents(ClusterSnapshot snapshot) {
        // These come first, as the next checkpoint forgets them.
        var sources = new TreeMap<String, String>();
        coordinator.ask(ToCoordinator.SOURCE_OFFSETS, snapshot.point()).all().stream()
                .filter(sourceOffset -> !sourceOffset.text().isEmpty())
                .forEach(sourceOffset -> sources.put(
                        sourceOffset.name(),
                        SavedSources.withoutDroppedColumns(sourceOffset.text(), snapshot.catalog())));
        var tables = new TreeMap<String, Integer>();
        snapshot.catalog()
                .tables()
                .forEach((name, table) -> tables.put(name, table.store().id().number()));
        tables.remove(ClockTables.TICKS);
        var shortfalls = new TreeMap<String, String>();
        tables.keySet()
                .forEach(name ->
                        Standing.ofSources(name, snapshot).shortfall().ifPresent(why -> shortfalls.put(name, why)));
        boolean hasAllDroppedNames = featureLevel.getAsInt() >= Users.ALL_DROPPED_NAMES_LEVEL;
        Users users = coordinator.ask(ToCoordinator.USERS, null);
        return new Backup.Contents(
                snapshot.point().position(),
                snapshot.layout().version(),
                coordinator.ask(ToCoordinator.SOURCES, snapshot.layout()).files(),
                tables,
                !snapshot.failures().isEmpty(),
                sources,
                users.accounts(),
                users.droppedNames(),
                Optional.of(true).filter(_ -> hasAllDroppedNames),
                Optional.<Map<String, String>>of(shortfalls).filter(_ -> !shortfalls.isEmpty()));
    }

    private static List<Backup.Part> parts(Frontier frontier, int partsPerNode) {
        Map<NodeId, List<Integer>> led = IntStream.range(0, frontier.leaders().size())
                .boxed()
                .collect(Collectors.groupingBy(frontier.leaders()::get, TreeMap::new, Collectors.toList()));
        var parts = new ArrayList<Backup.Part>();
        led.forEach((node, shards) -> {
            int count = Math.min(partsPerNode, shards.size());
            for (int i = 0; i < count; i++) {
                List<Integer> own = shards.subList(i * shards.size() / count, (i + 1) * shards.size() / count);
                parts.add(new Backup.Part(node.number(), new Part(frontier, own).handle()));
            }
        });
        return parts;
    }
}
