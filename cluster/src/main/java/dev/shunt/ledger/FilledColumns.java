package dev.shunt.ledger;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.change.Budget;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The columns that a migration adds to a source's table, and that the source fills before the swap. A row may have more slots than
 * the live version reads, so the source writes under a definition that has the live columns and the new ones, and no reader sees that.
 * If the migration is rolled back, the values stay in the rows. Their slots are then spent: no other column may have them.
 */
public final class FilledColumns {
    private FilledColumns() {}

    /** The live table with the columns that the next version adds to it. Empty if there are none, or one takes a live name. */
    public static Optional<Catalog.Writable> widened(String table, Catalog live, Catalog next) {
        Catalog.Writable now = live.tables().get(table);
        Catalog.Writable then = next.tables().get(table);
        if (now == null || then == null || !now.store().id().equals(then.store().id())) {
            return Optional.empty();
        }
        var added = new LinkedHashMap<>(then.namesByFirstSlot());
        added.keySet().removeIf(slot -> slot < width(now.store()));
        if (added.isEmpty() || added.values().stream().anyMatch(now.namesByFirstSlot()::containsValue)) {
            return Optional.empty();
        }
        TableDefinition old = now.definition();
        var columns = new ArrayList<>(old.columns());
        var slots = new ArrayList<>(now.slots());
        int place = old.declaredWidth();
        for (int column = 0; column < then.slots().size(); column++) {
            if (added.containsValue(then.definition().columns().get(column).name())) {
                columns.add(place, then.definition().columns().get(column));
                slots.add(place++, then.slots().get(column));
            }
        }
        var definition = new TableDefinition(
                table, columns, old.hasRowId() ? List.of(place) : old.primaryKey(), old.expiry(), old.floorMillis());
        return Optional.of(new Catalog.Writable(definition, then.store(), slots, now.conversions()));
    }

    /** The tables that sources fill for this plan. Admission lists them as backfills that read no table. */
    public static List<Catalog.Writable> of(Plan plan, Catalog live) {
        return plan.tables().stream()
                .filter(change -> change.changeClass() == ChangeClass.BACKFILL
                        && change.readsFrom().stream().noneMatch(live.tables()::containsKey))
                .map(TableChange::name)
                .flatMap(name -> widened(name, live, plan.next().catalog()).stream())
                .toList();
    }

    /** The share of its time that a source may spend on filling this table. */
    public static double shareFor(String table, Journal journal) {
        return journal.running().stream()
                .filter(running -> of(running.plan(), journal.live().catalog()).stream()
                        .anyMatch(filled -> filled.definition().name().equals(table)))
                .findFirst()
                .flatMap(running -> running.migration().options().budget())
                .flatMap(Budget::cpuShare)
                .orElse(1.0);
    }

    /** What {@link Journal#spentSlots} is once this plan has begun. */
    static List<Store.Table> spentAfter(List<Store.Table> spent, Plan plan, Catalog live) {
        List<Store.Table> more =
                of(plan, live).stream().map(Catalog.Writable::store).toList();
        return Stream.concat(
                        spent.stream()
                                .filter(store -> narrower(live, store).isPresent()
                                        && more.stream()
                                                .noneMatch(wider -> wider.id().equals(store.id()))),
                        more.stream())
                .toList();
    }

    /** A plan that would use a spent slot is made again, as if a dropped column had that. */
    static Plan planAround(List<Store.Table> spent, GraphVersion live, Function<GraphVersion, Plan> planning) {
        Plan plan = planning.apply(live);
        GraphVersion padded = live;
        for (Store.Table store : spent) {
            Optional<Catalog.Writable> table = narrower(live.catalog(), store)
                    .filter(old -> !old.store()
                            .equals(plan.next().dataflow().storesById().get(store.id())));
            if (table.isPresent()) {
                padded = with(store, table.get(), padded);
            }
        }
        return spent.isEmpty() || padded.equals(live) ? plan : planning.apply(padded);
    }

    private static GraphVersion with(Store.Table store, Catalog.Writable table, GraphVersion version) {
        var tables = new LinkedHashMap<>(version.catalog().tables());
        tables.put(
                table.definition().name(),
                new Catalog.Writable(table.definition(), store, table.slots(), table.conversions()));
        return new GraphVersion(
                version.number(),
                version.sources(),
                new Catalog(
                        tables, version.catalog().relations(), version.catalog().grants()),
                new Dataflow(version.dataflow().stores().stream()
                        .map(each -> each.id().equals(store.id()) ? store : each)
                        .toList()),
                version.labels(),
                version.views(),
                version.retainMillis());
    }

    private static Optional<Catalog.Writable> narrower(Catalog catalog, Store.Table store) {
        return catalog.tables().values().stream()
                .filter(table -> table.store().id().equals(store.id()) && width(table.store()) < width(store))
                .findFirst();
    }

    private static int width(Store.Table store) {
        return store.missingValues().size();
    }
}
