package dev.shunt.storage.disk;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.Format;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a checkpoint says of itself. It is one more entry in the checkpoint's file, so it takes effect with the rest.
 *
 * @param ceilings for each layer with anything on disk, a key that none of its keys exceeds
 */
public record CheckpointManifest(CheckpointId id, LayerChains layout, Map<Integer, byte[]> ceilings) {
    static final CheckpointManifest EMPTY = new CheckpointManifest(CheckpointId.ORIGIN, LayerChains.EMPTY, Map.of());

    byte[] encode() {
        int size = 4 * Integer.BYTES + 2 * Long.BYTES;
        for (List<Integer> chain : layout.chains().values()) {
            size += (2 + chain.size()) * Integer.BYTES;
        }
        for (byte[] ceiling : ceilings.values()) {
            size += 2 * Integer.BYTES + ceiling.length;
        }
        ByteBuffer out = ByteBuffer.allocate(size);
        out.putInt(Format.DISK.version())
                .putLong(id.generation())
                .putLong(id.number())
                .putInt(layout.nextLayer());
        out.putInt(layout.chains().size());
        new TreeMap<>(layout.chains()).forEach((space, chain) -> {
            out.putInt(space).putInt(chain.size());
            chain.forEach(out::putInt);
        });
        out.putInt(ceilings.size());
        new TreeMap<>(ceilings)
                .forEach((layer, ceiling) ->
                        out.putInt(layer).putInt(ceiling.length).put(ceiling));
        return out.array();
    }

    static CheckpointManifest decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        Format.DISK.refusal("A replica or checkpoint file", in.getInt()).ifPresent(why -> {
            throw new StorageException(why);
        });
        CheckpointId id = new CheckpointId(in.getLong(), in.getLong());
        int nextLayer = in.getInt();
        Map<Integer, List<Integer>> chains = new HashMap<>();
        for (int spaces = in.getInt(); spaces > 0; spaces--) {
            List<Integer> chain = new ArrayList<>();
            chains.put(in.getInt(), chain);
            for (int layers = in.getInt(); layers > 0; layers--) {
                chain.add(in.getInt());
            }
        }
        Map<Integer, byte[]> ceilings = new HashMap<>();
        for (int layers = in.getInt(); layers > 0; layers--) {
            int layer = in.getInt();
            byte[] ceiling = new byte[in.getInt()];
            in.get(ceiling);
            ceilings.put(layer, ceiling);
        }
        return new CheckpointManifest(id, new LayerChains(chains, nextLayer), ceilings);
    }
}
