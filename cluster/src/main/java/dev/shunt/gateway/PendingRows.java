package dev.shunt.gateway;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.StoreId;
import dev.shunt.load.LoadFiles;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.Portion;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/** Finds which keys the writes that no epoch has computed yet leave with a row, also where those are in a load's files. */
final class PendingRows {
    private static final int FILES_AT_ONCE = 3;
    private static final int MOST_FILES_KNOWN = 1 << 16;

    private interface Coming {
        ChangeBlock get() throws InterruptedException, ExecutionException;
    }

    private final LoadFiles loadFiles;
    /** So that a load whose keys are in order is read through only once, however many statements come meanwhile. */
    private final Map<LoadFile.Name, List<KeyBounds>> boundsOfFiles = new ConcurrentHashMap<>();

    PendingRows(LoadFiles loadFiles) {
        this.loadFiles = loadFiles;
    }

    /** For each key, whether its last change gives it a row, or null if it has none. */
    Boolean[] find(StoreId table, List<byte[]> keys, List<Portion> writes, int shardCount, List<NodeId> up)
            throws InterruptedException, ExecutionException {
        if (writes.size() == 1
                && writes.getFirst().changes().rows() == 0
                && writes.getFirst().files().isEmpty()) {
            return new Boolean[keys.size()];
        }
        NavigableMap<byte[], Boolean> last = new TreeMap<>(Arrays::compareUnsigned);
        keys.forEach(key -> last.put(key, null));
        Set<ShardId> shards = keys.stream()
                .map(key -> new ShardId(Partitioner.shardOf(key, key.length, shardCount)))
                .collect(Collectors.toSet());
        // Oldest first, as those are the files that a checkpoint removes next.
        var coming = new ArrayDeque<Coming>();
        for (Portion portion : writes) {
            if (portion.changes().rows() > 0) {
                coming.add(portion::changes);
            }
            for (LoadFile file : portion.files()) {
                if (!Collections.disjoint(shards, file.shards()) && mayHold(file, table, last)) {
                    CompletableFuture<ChangeBlock> changes = loadFiles.read(file, up);
                    coming.add(() -> remember(file, changes.get()));
                }
                while (coming.size() >= FILES_AT_ONCE) {
                    note(coming.remove().get(), table, last);
                }
            }
        }
        for (Coming changes : coming) {
            note(changes.get(), table, last);
        }
        return keys.stream().map(last::get).toArray(Boolean[]::new);
    }

    private static void note(ChangeBlock changes, StoreId table, NavigableMap<byte[], Boolean> last) {
        for (ChangeBlock.Cursor change = changes.cursor(); change.next(); ) {
            if (change.table() == table.number()) {
                last.replace(change.key(), !change.deletes());
            }
        }
    }

    private boolean mayHold(LoadFile file, StoreId table, NavigableMap<byte[], ?> keys) {
        List<KeyBounds> known = boundsOfFiles.get(file.name());
        return known == null
                || known.stream().anyMatch(bounds -> {
                    byte[] nearest = keys.ceilingKey(bounds.least());
                    return nearest != null && bounds.contains(table, nearest);
                });
    }

    private ChangeBlock remember(LoadFile file, ChangeBlock changes) {
        if (!boundsOfFiles.containsKey(file.name())) {
            if (boundsOfFiles.size() >= MOST_FILES_KNOWN) {
                boundsOfFiles.clear();
            }
            var bounds = new KeyBounds.Builder();
            changes.forEach(change -> bounds.add(change.table(), change.key()));
            boundsOfFiles.put(file.name(), bounds.build());
        }
        return changes;
    }
}
