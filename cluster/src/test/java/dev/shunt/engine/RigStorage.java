package dev.shunt.engine;

import dev.shunt.batch.Sizes;
import dev.shunt.replica.DiskReplicas;
import dev.shunt.replica.LocalNetwork;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.RunFormat;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where a rig's shards are kept across restarts. */
interface RigStorage extends AutoCloseable {
    /** The states at the last checkpoint. */
    List<? extends ShardState> open();

    /** Saves the states that were opened last, as of their last seal. */
    void checkpoint();

    @Override
    default void close() {}

    final class InMemory implements RigStorage {
        private List<MemoryState> saved;
        private List<MemoryState> opened;

        InMemory(int shards) {
            saved = Stream.generate(MemoryState::new).limit(shards).toList();
        }

        @Override
        public List<MemoryState> open() {
            opened = saved.stream().map(MemoryState::copy).toList();
            return opened;
        }

        @Override
        public void checkpoint() {
            saved = opened.stream().map(MemoryState::copy).toList();
        }
    }

    final class OnDisk implements RigStorage {
        /** Only {@link DiskReplicas#pressure} heeds it. */
        private static final long HEAP_BYTES = 256 << 10;

        private final DiskReplicas replicas;
        private final List<ShardId> shards;
        private CheckpointId recorded = CheckpointId.ORIGIN;
        private long generation;

        OnDisk(Path folder, int shards) {
            this(folder, shards, HEAP_BYTES);
        }

        OnDisk(Path folder, int shards, long heapBytes) {
            this.replicas = new DiskReplicas(
                    folder,
                    new LocalNetwork().join(new NodeId(0)),
                    heapBytes,
                    Sizes.STANDARD,
                    () -> RunFormat.STRIPED,
                    2);
            this.shards = IntStream.range(0, shards).mapToObj(ShardId::new).toList();
        }

        @Override
        public List<ShardState> open() {
            generation++;
            return shards.stream()
                    .map(shard -> replicas.lead(shard, recorded).join())
                    .toList();
        }

        @Override
        public void checkpoint() {
            CheckpointId next = new CheckpointId(generation, recorded.number() + 1);
            CompletableFuture.allOf(shards.stream()
                            .map(shard -> replicas.save(shard, recorded, next, Set.of()))
                            .toArray(CompletableFuture[]::new))
                    .thenCompose(_ -> replicas.install(next))
                    .join();
            recorded = next;
        }

        @Override
        public void close() {
            replicas.close();
        }
    }
}
