package dev.shunt.protocol;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An epoch that all shards have finished, and that reads may use: the frontier.
 *
 * @param held the migrations whose new versions can be read in this epoch too
 * @param filled those whose fills had all finished by this epoch, though perhaps no checkpoint holds that yet
 */
public record Publication(
        EpochId epoch,
        CommitPoint point,
        long version,
        List<RowFailure> failures,
        Optional<Freeze> freeze,
        List<Long> held,
        List<Long> filled,
        List<SetAside> setAside) {
    /** One in which nothing is set aside. */
    public Publication(
            EpochId epoch,
            CommitPoint point,
            long version,
            List<RowFailure> failures,
            Optional<Freeze> freeze,
            List<Long> held,
            List<Long> filled) {
        this(epoch, point, version, failures, freeze, held, filled, List.of());
    }

    public static final Publication NONE = new Publication(
            EpochId.NONE, CommitPoint.START, 0, List.of(), Optional.empty(), List.of(), List.of(), List.of());

    /** The same state, read as a later version whose stores it has too. The tests say what is still going on. */
    public Publication readAs(long laterVersion, Predicate<Long> isRunning, Predicate<Freeze> isInForce) {
        return new Publication(
                epoch,
                point,
                laterVersion,
                failures,
                freeze.filter(isInForce),
                held.stream().filter(isRunning).toList(),
                filled.stream().filter(isRunning).toList(),
                setAside);
    }

    /** The store that this one is an image of, for any view that stands at an earlier point, or else itself. */
    public StoreId originOf(StoreId store) {
        return Stream.concat(freeze.stream(), setAside.stream().flatMap(group -> group.freeze().stream()))
                .map(frozen -> frozen.originOf(store))
                .filter(origin -> !origin.equals(store))
                .findFirst()
                .orElse(store);
    }
}
