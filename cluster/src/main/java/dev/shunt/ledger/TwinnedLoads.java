package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.LoadInProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The twins of the large loads that cannot be read yet. One may begin while the last epochs of another are computed. */
record TwinnedLoads(List<Twins> all, int numbersTaken) {
    static final TwinnedLoads NONE = new TwinnedLoads(List.of(), 0);

    /** Shards cache by a space's number, so one returns only after so many others, when nothing remembers it. */
    private static final int NUMBERS = 1 << 27;

    TwinnedLoads with(long load, LoadInProgress progress, Journal journal, SetAsides setAside, int featureLevel) {
        Twins twins = Twins.of(load, progress, journal, setAside, StoreId.FIRST_TWIN + numbersTaken, featureLevel);
        int taken = twins.all().stream()
                .mapToInt(twin -> twin.id().number() + 1 - StoreId.FIRST_TWIN)
                .max()
                .orElse(numbersTaken);
        return new TwinnedLoads(Stream.concat(all.stream(), Stream.of(twins)).toList(), taken % NUMBERS);
    }

    /** The frontier is never within a load, so one that it has passed has ended, and no replay needs its twins. */
    TwinnedLoads after(CommitPoint frontier) {
        return new TwinnedLoads(
                all.stream().filter(twins -> twins.from().covers(frontier)).toList(), numbersTaken);
    }

    TwinnedLoads keptIn(Journal journal, SetAsides setAside, int featureLevel) {
        return new TwinnedLoads(
                all.stream()
                        .map(twins -> twins.keptIn(journal, setAside, featureLevel))
                        .toList(),
                numbersTaken);
    }

    /** Only the last load can have one, as it does not end before that has. */
    Optional<LoadRound> round() {
        return all.isEmpty() ? Optional.empty() : all.getLast().round();
    }

    TwinnedLoads in(Optional<LoadRound> round) {
        var changed = new ArrayList<>(all);
        changed.add(changed.removeLast().in(round));
        return new TwinnedLoads(List.copyOf(changed), numbersTaken);
    }

    Optional<Twins> of(LoadInProgress load) {
        return all.stream().filter(twins -> twins.from().equals(load.from())).findFirst();
    }

    /** Gives any store but a twin itself. Empty for a twin that has gone. */
    Optional<StoreId> originOf(StoreId store) {
        return StoreId.isTwin(store)
                ? all.stream().flatMap(twins -> twins.originOf(store).stream()).findFirst()
                : Optional.of(store);
    }
}
