package dev.shunt.estimate.sample;

import dev.shunt.storage.StateReader;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Entries that are neighbours in one shard's space.
 *
 * @param weight how many entries of the space each stands for
 */
public record EntryRun(List<byte[]> keys, List<byte[]> values, double weight) {
    public EntryRun scaled(double factor) {
        return new EntryRun(keys, values, weight * factor);
    }

    public double entries() {
        return weight * keys.size();
    }

    public double bytes() {
        return weight
                * Stream.concat(keys.stream(), values.stream())
                        .mapToLong(part -> part.length)
                        .sum();
    }

    /** A state in which a scan of any space gives just these entries, and a get finds nothing. */
    StateReader asState() {
        return new StateReader() {
            @Override
            public byte[] get(int space, byte[] key) {
                return null;
            }

            @Override
            public byte[][] getAll(int space, List<byte[]> wanted) {
                throw new UnsupportedOperationException("A run can only be scanned");
            }

            @Override
            public Entries scan(int space, byte[] prefix, byte[] from) {
                return new Scan(EntryRun.this, from);
            }
        };
    }

    private static final class Scan implements StateReader.Entries {
        private final EntryRun run;
        private int next;

        Scan(EntryRun run, byte[] from) {
            this.run = run;
            int found = Collections.binarySearch(run.keys, from, Arrays::compareUnsigned);
            next = found < 0 ? -found - 1 : found;
        }

        @Override
        public boolean next() {
            return next++ < run.keys.size();
        }

        @Override
        public byte[] key() {
            return run.keys.get(next - 1);
        }

        @Override
        public byte[] value() {
            return run.values.get(next - 1);
        }

        @Override
        public void close() {}
    }
}
