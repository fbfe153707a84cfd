package dev.shunt.estimate.sample;

import dev.shunt.storage.StateReader;
import dev.shunt.storage.StateSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Samples a space of unknown size with a number of seeks that grows only with the logarithm of that size.
 *
 * <p>The keys form a binary trie. The sampler walks down it a level at a time, and wherever there are too many branches
 * it follows only some, which then stand for the others as well (Knuth's estimate of a tree's size, with several
 * paths at once). Each entry's chance of being drawn is the inverse of its weight, so weighted sums are unbiased.
 */
final class Sampler {
    /** A branch with no more entries than this is counted, and not split. */
    static final int LEAF_ENTRIES = 32;

    static final int RUN_ENTRIES = 8;
    private static final int LEAST_BRANCHES = 4;

    /** The storage cannot tell smaller sizes apart. */
    private static final int LEAST_KNOWN_BYTES = 8 << 10;

    private static final byte[] NO_BYTES = {};

    /** Its entries are those from the first of {@code head} on that share their first {@code bits} with it. */
    private record Branch(EntryRun head, int bits, double weight) {
        byte[] first() {
            return head.keys().getFirst();
        }
    }

    private final StateSnapshot state;
    private final int space;
    private final SplittableRandom random;

    private Sampler(StateSnapshot state, int space, long seed) {
        this.state = state;
        this.space = space;
        this.random = new SplittableRandom(seed);
    }

    /** Gives about as many entries as are wanted. If the space has no more, it gives them all, with a weight of 1. */
    static List<EntryRun> sample(StateSnapshot state, int space, int wanted, long seed) {
        var sampler = new Sampler(state, space, seed);
        int enough = Math.max(wanted, LEAF_ENTRIES);
        EntryRun head = sampler.read(NO_BYTES, 0, enough + 1);
        return head.keys().size() <= enough ? List.of(head) : sampler.descend(new Branch(head, 0, 1), runsFor(wanted));
    }

    static int runsFor(int wanted) {
        return Math.max(LEAST_BRANCHES, wanted / RUN_ENTRIES);
    }

    /** All the entries, unless there are more than {@code most}. */
    static Optional<EntryRun> whole(StateSnapshot state, int space, int most) {
        return Optional.of(new Sampler(state, space, 0).read(NO_BYTES, 0, most + 1))
                .filter(run -> run.keys().size() <= most);
    }

    private List<EntryRun> descend(Branch root, int width) {
        var runs = new ArrayList<EntryRun>();
        List<Branch> level = List.of(root);
        while (!level.isEmpty()) {
            var next = new ArrayList<Branch>();
            for (Branch branch : level) {
                for (Branch half : split(branch)) {
                    if (half.head.keys().size() > LEAF_ENTRIES) {
                        next.add(half);
                    } else {
                        runs.add(runOf(half));
                    }
                }
            }
            level = thin(next, width);
        }
        return runs;
    }

    /** Splits at the first bit in which the branch's keys differ. */
    private List<Branch> split(Branch branch) {
        byte[] first = branch.first();
        int bit = commonBits(first, branch.head.keys().getLast());
        EntryRun upper = null;
        // The bit is mostly the very next one. Otherwise each seek finds an earlier one, or shows that there is none.
        int shared = branch.bits;
        for (int probe = shared; shared < bit; probe = (shared + bit) / 2) {
            EntryRun beyond = readBeyond(first, probe + 1, branch.bits);
            if (beyond.keys().isEmpty()) {
                shared = probe + 1;
            } else {
                upper = beyond;
                bit = commonBits(first, beyond.keys().getFirst());
            }
        }
        if (upper == null) {
            upper = readBeyond(first, bit + 1, branch.bits);
        }
        if (upper.keys().isEmpty()) {
            // The keys differ only in how many zero bytes they end with.
            return List.of(new Branch(slice(branch.head, 0, LEAF_ENTRIES, 1), bit, branch.weight));
        }
        int bits = bit + 1;
        int lower = (int) branch.head.keys().stream()
                .takeWhile(key -> !bitAt(key, bits - 1))
                .count();
        return List.of(
                new Branch(slice(branch.head, 0, lower, 1), bits, branch.weight),
                new Branch(upper, bits, branch.weight));
    }

    /** The first entries that share {@code within} bits with the key, and come after all that share {@code bits}. */
    private EntryRun readBeyond(byte[] key, int bits, int within) {
        byte[] from = beyond(key, bits);
        return from == null || commonBits(key, from) < within
                ? new EntryRun(List.of(), List.of(), 1)
                : read(from, within, LEAF_ENTRIES + 1);
    }

    /** The least key after all that share {@code bits} with this one, or null if there is none. */
    private static byte[] beyond(byte[] key, int bits) {
        int zero = bits - 1;
        while (zero >= 0 && bitAt(key, zero)) {
            zero--;
        }
        if (zero < 0) {
            return null;
        }
        byte[] next = Arrays.copyOf(key, zero / Byte.SIZE + 1);
        int mask = 0x80 >>> (zero % Byte.SIZE);
        next[next.length - 1] = (byte) ((next[next.length - 1] | mask) & -mask);
        return next;
    }

    private EntryRun read(byte[] from, int sharedBits, int most) {
        var keys = new ArrayList<byte[]>();
        var values = new ArrayList<byte[]>();
        try (StateReader.Entries entries = state.scan(space, NO_BYTES, from)) {
            while (keys.size() < most && entries.next()) {
                byte[] key = entries.key();
                if (sharedBits > 0 && commonBits(from, key) < sharedBits) {
                    break;
                }
                keys.add(SampleAllowance.counted(key));
                values.add(SampleAllowance.counted(entries.value()));
            }
        }
        return new EntryRun(keys, values, 1);
    }

    /** Keeps about {@code width} branches, evenly spread, and the more surely the more they seem to stand for. */
    private List<Branch> thin(List<Branch> branches, int width) {
        if (branches.size() <= width) {
            return branches;
        }
        double[] sizes = branches.stream().mapToDouble(this::apparentSize).toArray();
        double stride = Arrays.stream(sizes).sum() / width;
        var kept = new ArrayList<Branch>();
        double owed = random.nextDouble();
        for (int index = 0; index < sizes.length; index++) {
            Branch branch = branches.get(index);
            double chance = Math.min(1, sizes[index] / stride);
            owed += chance;
            if (owed >= 1) {
                owed--;
                kept.add(new Branch(branch.head, branch.bits, branch.weight / chance));
            }
        }
        return kept;
    }

    /** It only steers the choice, so an error costs precision and gives no bias. Without it a hot key is missed. */
    private double apparentSize(Branch branch) {
        long bytes = state.approximateBytes(space, branch.first(), beyond(branch.first(), branch.bits));
        return branch.weight * Math.max(bytes, LEAST_KNOWN_BYTES);
    }

    private EntryRun runOf(Branch leaf) {
        int size = leaf.head.keys().size();
        int pieces = Math.ceilDiv(size, RUN_ENTRIES);
        int piece = random.nextInt(pieces);
        int from = piece * size / pieces;
        int to = (piece + 1) * size / pieces;
        return slice(leaf.head, from, to, leaf.weight * size / (to - from));
    }

    private static EntryRun slice(EntryRun run, int from, int to, double weight) {
        return new EntryRun(
                List.copyOf(run.keys().subList(from, to)),
                List.copyOf(run.values().subList(from, to)),
                weight);
    }

    /** Keys count as if they went on with zeros. */
    private static int commonBits(byte[] first, byte[] second) {
        int length = Math.max(first.length, second.length);
        for (int index = 0; index < length; index++) {
            int difference = byteAt(first, index) ^ byteAt(second, index);
            if (difference != 0) {
                return index * Byte.SIZE + Integer.numberOfLeadingZeros(difference) - (Integer.SIZE - Byte.SIZE);
            }
        }
        return length * Byte.SIZE;
    }

    private static boolean bitAt(byte[] key, int bit) {
        return (byteAt(key, bit / Byte.SIZE) & (0x80 >>> (bit % Byte.SIZE))) != 0;
    }

    private static int byteAt(byte[] key, int index) {
        return index < key.length ? key[index] & 0xFF : 0;
    }
}
