package dev.shunt.planner.layout;

import dev.shunt.planner.form.Instance;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which instances are joined to which by an equality. A set of them is a bit mask, so there must be few. */
final class JoinGraph {
    private final List<Instance> instances;
    private final int[] neighbours;

    JoinGraph(List<Instance> instances, BiPredicate<Instance, Instance> joined) {
        this.instances = instances;
        this.neighbours = new int[instances.size()];
        for (int i = 0; i < neighbours.length; i++) {
            for (int j = 0; j < i; j++) {
                if (joined.test(instances.get(i), instances.get(j))) {
                    neighbours[i] |= 1 << j;
                    neighbours[j] |= 1 << i;
                }
            }
        }
    }

    /** One side of each way to cut the graph in two that breaks at most one connected component, and that only once. */
    Stream<Set<Instance>> cuts() {
        int all = (1 << instances.size()) - 1;
        int most = components(all) + 1;
        return IntStream.range(1, all)
                .filter(side -> components(side) + components(all & ~side) <= most)
                .mapToObj(this::members);
    }

    private int components(int set) {
        int count = 0;
        for (int unseen = set; unseen != 0; count++) {
            int open = Integer.lowestOneBit(unseen);
            while (open != 0) {
                int next = Integer.numberOfTrailingZeros(open);
                unseen &= ~(1 << next);
                open = (open | neighbours[next]) & unseen;
            }
        }
        return count;
    }

    private Set<Instance> members(int set) {
        return IntStream.range(0, instances.size())
                .filter(i -> (set & 1 << i) != 0)
                .mapToObj(instances::get)
                .collect(Collectors.toSet());
    }
}
