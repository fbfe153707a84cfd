package dev.shunt.planner;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.wiring.Input;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which columns a join's key pairs, whichever side is the left and whatever stores hold them. */
record JoinPairing(Set<List<Identity>> pairs) {
    /** {@code columns} tells what a store has at a position of its key. */
    static JoinPairing of(Input.Join join, BiFunction<StoreId, Integer, Identity> columns) {
        return new JoinPairing(IntStream.range(0, join.keyWidth())
                .mapToObj(i -> Stream.of(columns.apply(join.left(), i), columns.apply(join.right(), i))
                        .sorted()
                        .toList())
                .collect(Collectors.toSet()));
    }

    boolean has(Identity column) {
        return pairs.stream().anyMatch(pair -> pair.contains(column));
    }
}
