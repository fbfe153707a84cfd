package dev.shunt.coordinator.migration;

import dev.shunt.admin.Declarations;
import dev.shunt.admin.FirstCopy;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.SourceHost;
import dev.shunt.change.Blocker;
import dev.shunt.coordinator.term.AwaitedCopies.Copy;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Migration;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps a view from going live over a table that its source has not copied. Such a migration waits in the queue, and a
 * {@link Preparation} first creates and follows the table if that is needed.
 *
 * <p>A live view has an answer to lose, so it waits for as long as it takes, and the change is refused if the copy cannot be made. A
 * new one goes ahead then, and shows its source's state. So does all of a first graph, as its origins are often set up after it.
 * A split or a merge keeps the rows that it gets, so it waits as a live view does, and also until the table is current.
 *
 * @param awaited the copies that sources are making
 * @param required what the preparation gives to the sources that a live view waits for
 */
record SourceCopies(
        List<Copy> awaited,
        Optional<PlanRequest> preparation,
        List<Preparation.Addition> required,
        List<Blocker> blockers,
        Optional<String> refusal) {
    static final SourceCopies NONE =
            new SourceCopies(List.of(), Optional.empty(), List.of(), List.of(), Optional.empty());

    static SourceCopies of(PlannedChange planned, PlanRequest request, GraphVersion live, SourceHost sources) {
        var before = new Declarations(sources.declared(), Map.of());
        Declarations after = before.with(planned.declarations());
        if ((before.sources().isEmpty() && after.sources().isEmpty())
                || live.catalog().relations().isEmpty()) {
            return NONE;
        }
        var preparation = new Preparation(planned, request, live, before);
        Map<StoreId, String> followed = new HashMap<>();
        sourceByTable(before, live.catalog())
                .forEach((table, source) -> followed.put(storeOf(table, live.catalog()), source));
        var awaited = new ArrayList<Copy>();
        var toPrepare = new TreeSet<String>();
        var awaitedByLiveViews = new TreeSet<String>();
        var blockers = new ArrayList<Blocker>();
        GraphVersion next = planned.plan().next();
        for (var entry : sourceByTable(after, next.catalog()).entrySet()) {
            String table = entry.getKey();
            Catalog.Writable wanted = next.catalog().tables().get(table);
            Optional<Catalog.Writable> old = live.catalog().counterpartOf(wanted);
            Optional<String> unfit =
                    planned.plan().work().containsKey(table) ? obstacleToFilling(old, wanted) : Optional.empty();
            if (unfit.isPresent()) {
                return refusing("%s follows source %s, so %s.\nNothing was changed."
                        .formatted(table, entry.getValue(), unfit.get()));
            }
            StoreId store = old.orElse(wanted).store().id();
            String source = followed.getOrDefault(store, entry.getValue());
            Optional<FirstCopy> state =
                    Optional.ofNullable(followed.get(store)).map(_ -> sources.firstCopyOf(source, store));
            if (state.filter(FirstCopy.Done.class::isInstance).isPresent()) {
                continue;
            }
            var readers = new TreeSet<>(viewsOver(wanted.store().id(), next));
            viewsOver(store, live).forEach(readers::remove);
            if (readers.isEmpty()) {
                continue;
            }
            readers.retainAll(live.catalog().relations().keySet());
            Optional<String> obstacle = state.isEmpty()
                    ? preparation.obstacleTo(source, table)
                    : state.filter(FirstCopy.Stopped.class::isInstance)
                            .map(stop ->
                                    "the source is stopped: %s. Mend that, with the views as they are live, and apply this again"
                                            .formatted(((FirstCopy.Stopped) stop).why()));
            if (!readers.isEmpty()) {
                awaitedByLiveViews.add(source);
            }
            if (obstacle.isPresent() && !readers.isEmpty()) {
                return refusing("%s would read %s before source %s has copied it, as %s.\nThe views were not changed."
                        .formatted(readers.first(), table, source, obstacle.get()));
            } else if (state.isPresent()) {
                var copy = new Copy(source, table, store, !readers.isEmpty(), Optional.empty());
                awaited.add(copy);
                copy.blockerAt(state.get()).ifPresent(blockers::add);
            } else if (obstacle.isEmpty()) {
                toPrepare.add(source);
                blockers.add(Blocker.copyBy(
                        source,
                        ("views come to read %s. That table is added and copied first, outside any budget,"
                                        + " and stays if the rest is cancelled or refused")
                                .formatted(table)));
            }
        }
        for (Copy copy : fillingOtherTables(planned.plan(), before, live.catalog())) {
            FirstCopy state = copy.state(sources, live.catalog());
            if (state instanceof FirstCopy.Stopped(String why)) {
                return refusing(
                        ("%s would read %s, which may lack rows of source %s: %s. Mend that, or first remove the"
                                        + " source to use the rows as they are.\nNothing was changed.")
                                .formatted(copy.fills().orElseThrow(), copy.table(), copy.source(), why));
            }
            awaited.add(copy);
            copy.blockerAt(state).ifPresent(blockers::add);
        }
        return new SourceCopies(
                awaited,
                toPrepare.isEmpty() ? Optional.empty() : Optional.of(preparation.requestFor(toPrepare)),
                toPrepare.stream()
                        .filter(awaitedByLiveViews::contains)
                        .map(preparation::additionTo)
                        .toList(),
                blockers,
                Optional.empty());
    }

    /**
     * Why a split or a merge must not swap now, in words that complete "as ...". Its source may have stopped since it was admitted. A hold
     * loses nothing by staying, so for that a source that is merely behind is reason enough.
     */
    static Optional<String> obstacleToSwapping(Migration ready, Catalog live, SourceHost sources) {
        return fillingOtherTables(ready.plan(), new Declarations(sources.declared(), Map.of()), live).stream()
                .flatMap(copy -> (switch (copy.state(sources, live)) {
                            case FirstCopy.Done _ -> Stream.<String>empty();
                            case FirstCopy.Stopped(String why) -> Stream.of(why);
                            case FirstCopy.Running _, FirstCopy.Unreachable _ ->
                                Stream.of("it is behind for now").filter(_ -> ready.hold());
                        })
                        .map(why -> "%s is filled from %s, which may lack rows of source %s: %s"
                                .formatted(copy.fills().orElseThrow(), copy.table(), copy.source(), why)))
                .findFirst();
    }

    /** The followed tables from whose rows the plan fills a table other than their own successor. */
    private static List<Copy> fillingOtherTables(Plan plan, Declarations declared, Catalog live) {
        Map<String, Catalog.Writable> filled =
                new TreeMap<>(plan.next().catalog().tables());
        filled.keySet().retainAll(plan.work().keySet());
        var found = new ArrayList<Copy>();
        filled.forEach((name, table) -> {
            Set<StoreId> read = Downstream.withOrigins(List.of(table.store().id()), plan.transition());
            Optional<StoreId> own =
                    live.counterpartOf(table).map(old -> old.store().id());
            sourceByTable(declared, live).forEach((followed, source) -> {
                StoreId store = storeOf(followed, live);
                if (read.contains(store) && !own.equals(Optional.of(store))) {
                    found.add(new Copy(source, followed, store, true, Optional.of(name)));
                }
            });
        });
        return found;
    }

    /** A table that cannot be copied would halt all its source, and stay after the change has been refused. Blocks while it asks. */
    Optional<String> refusalByOrigins(SourceHost sources) {
        return required.stream()
                .flatMap(added -> sources.obstacleToCopying(added.source(), added.spec(), added.tables()).stream()
                        .map(why -> "Source %s cannot copy what it is to follow: %s.\nNothing was changed."
                                .formatted(added.source(), why)))
                .findFirst();
    }

    /** The rows of a source's table can be copied under another key, but only the source can give it other rows or values. */
    private static Optional<String> obstacleToFilling(Optional<Catalog.Writable> live, Catalog.Writable next) {
        if (live.isEmpty()) {
            return Optional.of(
                    "it cannot be split from another table. Leave out the comment, and the source copies its rows");
        } else if (live.get().store().id().equals(next.store().id())) {
            return Optional.empty();
        } else if (live.get().definition().hasRowId() != next.definition().hasRowId()) {
            return Optional.of(
                    "it cannot gain or lose its key. Follow its origin into a new table, in a source of its own");
        }
        return Optional.of(
                        "its key cannot change together with a new column. Add the column first, or follow its origin into a new table, in a source of its own")
                .filter(_ -> !live.get()
                        .namesByFirstSlot()
                        .values()
                        .containsAll(next.namesByFirstSlot().values()));
    }

    private static SourceCopies refusing(String why) {
        return new SourceCopies(List.of(), Optional.empty(), List.of(), List.of(), Optional.of(why));
    }

    private static Map<String, String> sourceByTable(Declarations declarations, Catalog catalog) {
        var found = new TreeMap<String, String>();
        declarations
                .sources()
                .forEach((source, spec) -> spec.tables().keySet().stream()
                        .filter(catalog.tables()::containsKey)
                        .forEach(table -> found.put(table, source)));
        return found;
    }

    private static StoreId storeOf(String table, Catalog catalog) {
        return catalog.tables().get(table).store().id();
    }

    private static List<String> viewsOver(StoreId table, GraphVersion version) {
        Catalog catalog = version.catalog();
        return Downstream.views(Downstream.of(List.of(table), List.of(version.dataflow())), catalog).stream()
                .filter(name -> !catalog.tables().containsKey(name) && !catalog.isIndex(name))
                .toList();
    }
}
