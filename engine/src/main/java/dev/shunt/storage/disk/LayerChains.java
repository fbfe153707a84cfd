package dev.shunt.storage.disk;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Which layers make up each space.
 *
 * @param chains for each space, its overlays from the top down and then its base. Forks share the ends of their chains
 * @param nextLayer the least number that no layer has ever had
 */
public record LayerChains(Map<Integer, List<Integer>> chains, int nextLayer) {
    public static final LayerChains EMPTY = new LayerChains(Map.of(), 1);

    public NavigableSet<Integer> layers() {
        NavigableSet<Integer> layers = new TreeSet<>();
        chains.values().forEach(layers::addAll);
        return layers;
    }
}
