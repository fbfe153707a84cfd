package dev.shunt.storage.state;

import dev.shunt.storage.ShardState;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.storage.run.MergeCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * A node in the tree of forks. A root's layer holds all its entries; any other's is an overlay of where it differs from
 * its origin. A branch outlives its space for as long as forks read through it.
 *
 * <p>A branch that is the only reader left of its origin is <em>folding</em>: it copies its overlay down, and then takes
 * the origin's place. The overlay stays right throughout, so readers need not know how far that has come, and after a
 * restart it can begin again.
 */
final class Branch {
    private OpenLayer layer;
    private Branch origin;
    private final List<Branch> forks = new ArrayList<>(0);
    private boolean named;
    private LayerReader[] chain;
    /** The origin has all the overlay's entries before this key. */
    private byte[] foldedUpTo = new byte[0];

    private long read;
    private long written;

    /** {@code origin} is null for a root. */
    Branch(OpenLayer layer, Branch origin) {
        this.layer = layer;
        this.origin = origin;
        if (origin != null) {
            origin.forks.add(this);
        }
        relink();
    }

    void name() {
        named = true;
    }

    /** Ends the space, and frees the layers that nothing reads through any more. */
    void drop(OpenLayers layers) {
        named = false;
        for (Branch branch = this; branch != null && !branch.named && branch.forks.isEmpty(); branch = branch.origin) {
            layers.drop(branch.layer);
            if (branch.origin != null) {
                branch.origin.forks.remove(branch);
            }
        }
    }

    LayerReader[] chain() {
        return chain;
    }

    List<Integer> layerNumbers() {
        List<Integer> numbers = new ArrayList<>(chain.length);
        for (Branch branch = this; branch != null; branch = branch.origin) {
            numbers.add(branch.layer.number());
        }
        return numbers;
    }

    byte[] get(byte[] key) {
        read++;
        return origin == null ? layer.get(key) : Overlays.get(chain, key);
    }

    byte[] getWithoutCaching(byte[] key) {
        return origin == null ? layer.getWithoutCaching(key) : Overlays.get(chain, key);
    }

    void countReads(int entries) {
        read += entries;
    }

    ShardState.Usage usage() {
        return new ShardState.Usage(read, written);
    }

    /** Sets a value, or deletes it for null. A copy that this forces counts as a write of the fork that gets it. */
    void write(byte[] key, byte[] value) {
        for (int i = 0; i < forks.size(); i++) {
            Branch fork = forks.get(i);
            if (fork.layer.get(key) == null) {
                fork.layer.write(key, Overlays.wrap(Overlays.get(chain, key)));
                fork.written++;
            }
        }
        written++;
        store(key, value);
    }

    private void store(byte[] key, byte[] value) {
        if (origin == null) {
            layer.write(key, value);
        } else if (!isFolding()) {
            layer.write(key, Overlays.wrap(value));
        } else {
            // The overlay must not grow, or folding might never end.
            if (layer.get(key) != null) {
                layer.write(key, Overlays.wrap(value));
            }
            origin.store(key, value);
        }
    }

    private boolean isFolding() {
        return origin != null && !origin.named && origin.forks.size() == 1;
    }

    /** The nearest folding branch from this one towards its root, or null. */
    Branch firstFolding() {
        Branch branch = this;
        while (branch != null && !branch.isFolding()) {
            branch = branch.origin;
        }
        return branch;
    }

    /** Copies entries down, and returns how many. If they are fewer than the limit, the overlay is done with. */
    int fold(int limit) {
        List<Cursor> sources = new ArrayList<>();
        layer.addCursors(new KeyRange(new byte[0], foldedUpTo), sources);
        try (Cursor overlay = MergeCursor.of(sources)) {
            for (int copied = 0; copied < limit; copied++) {
                if (!overlay.next()) {
                    return copied;
                }
                byte[] key = overlay.key();
                origin.store(key, Overlays.unwrap(overlay.value()));
                foldedUpTo = key;
            }
            return limit;
        }
    }

    /** Takes the place of the origin, which has all the overlay's entries by now. */
    void replaceOrigin(OpenLayers layers) {
        layers.drop(layer);
        Branch replaced = origin;
        layer = replaced.layer;
        foldedUpTo = replaced.foldedUpTo;
        origin = replaced.origin;
        if (origin != null) {
            origin.forks.set(origin.forks.indexOf(replaced), this);
        }
        relink();
    }

    private void relink() {
        chain = new LayerReader[origin == null ? 1 : origin.chain.length + 1];
        chain[0] = layer;
        if (origin != null) {
            System.arraycopy(origin.chain, 0, chain, 1, origin.chain.length);
        }
        forks.forEach(Branch::relink);
    }
}
