package dev.shunt.upgrade.released;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.ReleaseFixture;
import dev.shunt.value.RowCodec;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The three folders of a fixture, read as a conversion would read them. */
record UnpackedFixture(Path cluster, Path scratch) {
    static UnpackedFixture of(ReleaseFixture fixture, Path temporary) throws IOException {
        fixture.unpack(temporary.resolve("cluster"), 0);
        return new UnpackedFixture(temporary.resolve("cluster"), temporary.resolve("scratch"));
    }

    Path path(int node) {
        return cluster.resolve("node-" + node);
    }

    ReleasedFolder folder(int node) throws IOException {
        return ReleasedFolder.open(path(node)).orElseThrow();
    }

    List<FolderSummary> summaries() throws IOException {
        return List.of(folder(0).summary(), folder(1).summary(), folder(2).summary());
    }

    /** By the longest log. */
    ReleasedState state() throws IOException {
        FolderSummary newest = summaries().stream()
                .max(Comparator.comparingLong(
                        summary -> summary.log().orElseThrow().last().index()))
                .orElseThrow();
        return folder(newest.owner().node()).replay();
    }

    ReleasedReplica replica(int node, int shard, ReleasedState state) throws IOException {
        return folder(node)
                .replica(
                        new ReleasedFolder.ShardCopy(shard, false),
                        state.checkpoint().id(),
                        scratch);
    }

    /** From one node's replicas, with the tail over them. */
    List<Object[]> rows(int node, ReleasedState state, ReleasedTable table) throws IOException {
        var rows = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        for (int shard = 0; shard < ReleaseFixture.SHARDS; shard++) {
            try (ReleasedReplica replica = replica(node, shard, state);
                    ReleasedReplica.TableRows stored = replica.rows(table)) {
                for (var row = stored.next(); row != null; row = stored.next()) {
                    assertThat(rows.put(row.key(), row.row())).isNull();
                }
            }
        }
        state.tail().forEach(file -> folder(file.holders().getFirst()).read(file), write -> {
            if (write.table() == table.store()) {
                rows.compute(write.key(), (_, _) -> write.deletes() ? null : write.row());
            }
        });
        return rows.values().stream().map(row -> columnsOf(table, row)).toList();
    }

    /** Every file and folder, with when it last changed and a checksum. */
    Map<Path, String> listing() throws IOException {
        var listing = new TreeMap<Path, String>();
        try (Stream<Path> paths = Files.walk(cluster)) {
            for (Path path : paths.toList()) {
                byte[] bytes = Files.isDirectory(path) ? new byte[0] : Files.readAllBytes(path);
                listing.put(path, Files.getLastModifiedTime(path) + " " + Arrays.hashCode(bytes));
            }
        }
        return listing;
    }

    /** Those of a node's files whose paths within its folder match, in order. */
    List<Path> files(int node, String pattern) throws IOException {
        try (Stream<Path> paths = Files.walk(path(node))) {
            return paths.filter(file -> path(node).relativize(file).toString().matches(pattern))
                    .sorted()
                    .toList();
        }
    }

    /** With added columns filled in, and dropped ones left out. The fixtures widen only integers to numerics. */
    private static Object[] columnsOf(ReleasedTable table, byte[] row) {
        Object[] stored = RowCodec.decode(row);
        var slots = new Object[table.missingValues().size()];
        Arrays.setAll(
                slots,
                slot -> slot < stored.length
                        ? stored[slot]
                        : table.missingValues().get(slot).value());
        for (ReleasedTable.SlotMove move : table.conversions()) {
            if (slots[move.toSlot()] == null && slots[move.fromSlot()] != null) {
                slots[move.toSlot()] = new BigDecimal(slots[move.fromSlot()].toString())
                        .setScale(Math.max(0, move.toType().scale()));
            }
        }
        return table.columns().stream().map(column -> slots[column.slot()]).toArray();
    }
}
