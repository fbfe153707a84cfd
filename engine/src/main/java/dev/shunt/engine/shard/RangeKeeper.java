package dev.shunt.engine.shard;

import dev.shunt.engine.build.SavedRanges;
import dev.shunt.engine.build.ScanPoint;
import dev.shunt.engine.build.ShuffledRows;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Keeps a running backfill's snapshot and finished ranges in one shard's state, where checkpoints find them. */
final class RangeKeeper {
    private final ShardState state;
    private final SpaceReconciler spaces;
    private final Map<Integer, Integer> forks;
    private List<ScanPoint> points = List.of();
    private int chunkSpace;
    private long chunksOfFinishedRanges;
    private long chunks;

    RangeKeeper(ShardState state, SpaceReconciler spaces, Map<Integer, Integer> forks) {
        this.state = state;
        this.spaces = spaces;
        this.forks = new TreeMap<>(forks);
    }

    /** Reads what {@link #writeTo} wrote. The chunks of a range that had not ended will be overwritten. */
    RangeKeeper(ShardState state, SpaceReconciler spaces, ByteReader in) {
        this(state, spaces, Map.of());
        for (int left = in.readVarInt(); left > 0; left--) {
            forks.put(in.readInt(), in.readInt());
        }
        points = new ArrayList<>();
        for (int left = in.readVarInt(); left > 0; left--) {
            int length = in.readInt();
            points.add(new ScanPoint(length < 0 ? null : in.readBytes(length), in.readVarLong()));
        }
        chunkSpace = in.readInt();
        chunksOfFinishedRanges = in.readVarLong();
        chunks = chunksOfFinishedRanges;
    }

    void writeTo(ByteWriter out) {
        out.writeVarLong(forks.size());
        forks.forEach((origin, fork) -> {
            out.writeInt(origin);
            out.writeInt(fork);
        });
        out.writeVarLong(points.size());
        for (ScanPoint point : points) {
            if (point.position() == null) {
                out.writeInt(-1);
            } else {
                out.writeInt(point.position().length);
                out.writeBytes(point.position());
            }
            out.writeVarLong(point.rowsRead());
        }
        out.writeInt(chunkSpace);
        out.writeVarLong(chunksOfFinishedRanges);
    }

    void save(ShuffledRows rows) {
        for (byte[] chunk : rows.chunks()) {
            chunkSpace = chunkSpace == 0 ? spaces.create() : chunkSpace;
            state.put(chunkSpace, StateReader.keyOf(chunks++), chunk);
        }
        if (!rows.points().isEmpty()) {
            points = rows.points();
            chunksOfFinishedRanges = chunks;
        }
    }

    boolean hasFinishedRange() {
        return !points.isEmpty();
    }

    SavedRanges finished() {
        return new SavedRanges(forks, points, chunkSpace, chunksOfFinishedRanges);
    }

    /** One of them may be 0, for none. */
    IntStream spaces() {
        return IntStream.concat(forks.values().stream().mapToInt(Integer::intValue), IntStream.of(chunkSpace));
    }
}
