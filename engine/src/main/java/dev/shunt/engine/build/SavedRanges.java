package dev.shunt.engine.build;

import dev.shunt.storage.StateReader;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What a shard's state holds of a backfill that is not attached.
 *
 * @param forks for each space that its sources lay in, a fork that stands at the backfill's snapshot
 * @param points as in the last {@link ShuffledRows} that had any
 * @param chunkCount how many entries of {@code chunkSpace}, from 0, belong to those points
 */
public record SavedRanges(Map<Integer, Integer> forks, List<ScanPoint> points, int chunkSpace, long chunkCount) {
    /** The sources as they stood at the snapshot, read from any later state. */
    StateReader sourcesIn(StateReader state) {
        return new StateReader() {
            @Override
            public byte[] get(int space, byte[] key) {
                return state.get(forks.get(space), key);
            }

            @Override
            public byte[][] getAll(int space, List<byte[]> keys) {
                return state.getAll(forks.get(space), keys);
            }

            @Override
            public <T> T getImmutable(int space, long number, Function<byte[], T> decoder) {
                return state.getImmutable(forks.get(space), number, decoder);
            }

            @Override
            public Entries scan(int space, byte[] prefix, byte[] from) {
                return state.scan(forks.get(space), prefix, from);
            }
        };
    }
}
