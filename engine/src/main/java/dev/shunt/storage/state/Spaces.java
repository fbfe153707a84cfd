package dev.shunt.storage.state;

import dev.shunt.storage.disk.LayerChains;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The spaces of a led shard, each a branch in a forest of forks. */
final class Spaces {
    /** Some milliseconds of work. */
    private static final int FOLDED_EACH_SEAL = 8192;

    private final OpenLayers layers;
    private final Int2ObjectMap<Branch> branches = new Int2ObjectOpenHashMap<>();
    /** Null when it must be worked out again. */
    private LayerChains layout;

    private boolean mayFold = true;

    Spaces(OpenLayers layers, LayerChains layout) {
        this.layers = layers;
        this.layout = layout;
        Map<Integer, Branch> byLayer = new HashMap<>();
        layout.chains().forEach((space, chain) -> {
            Branch branch = null;
            for (int layer : chain.reversed()) {
                Branch origin = branch;
                branch = byLayer.computeIfAbsent(layer, number -> new Branch(layers.open(number), origin));
            }
            branch.name();
            branches.put(space.intValue(), branch);
        });
    }

    Set<Integer> numbers() {
        return Collections.unmodifiableSet(new TreeSet<>(branches.keySet()));
    }

    Branch get(int space) {
        Branch branch = branches.get(space);
        if (branch == null) {
            throw new IllegalArgumentException("The shard has no space " + space);
        }
        return branch;
    }

    /** {@code origin} is null for a space that starts empty. */
    void add(int space, Branch origin) {
        if (branches.containsKey(space)) {
            throw new IllegalArgumentException("The shard already has a space " + space);
        }
        Branch branch = new Branch(layers.create(), origin);
        branch.name();
        branches.put(space, branch);
        layout = null;
    }

    void drop(int space) {
        get(space).drop(layers);
        branches.remove(space);
        layout = null;
        mayFold = true;
    }

    /** Does a bounded piece of folding. */
    void fold() {
        if (!mayFold) {
            return;
        }
        int allowance = FOLDED_EACH_SEAL;
        for (Branch named : branches.values()) {
            for (Branch branch = named.firstFolding(); branch != null; branch = named.firstFolding()) {
                allowance -= branch.fold(allowance);
                if (allowance == 0) {
                    return;
                }
                branch.replaceOrigin(layers);
                layout = null;
            }
        }
        mayFold = false;
    }

    LayerChains layout() {
        if (layout == null) {
            Map<Integer, List<Integer>> chains = new HashMap<>();
            branches.forEach((space, branch) -> chains.put(space, branch.layerNumbers()));
            layout = new LayerChains(chains, layers.nextNumber());
        }
        return layout;
    }
}
