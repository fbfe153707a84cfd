package dev.shunt.planner;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Graph;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Grants;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Adds the grants to a plan that was made without any. They touch no state, so each that comes or goes is a matter of metadata. */
final class GrantPlanning {
    private GrantPlanning() {}

    static Plan addTo(Plan plan, Grants live, Graph desired) {
        Grants wanted = Grants.of(desired.grants());
        GraphVersion bare = plan.next();
        var catalog = new Catalog(bare.catalog().tables(), bare.catalog().relations(), wanted);

        var changes = new ArrayList<>(plan.tables());
        live.byName().keySet().stream()
                .filter(name -> !wanted.byName().containsKey(name))
                .sorted()
                .forEach(name -> changes.add(change(name, TableChange.Action.DROP, "it is revoked at the swap")));
        wanted.byName().forEach((name, grant) -> {
            if (!grant.equals(live.byName().get(name))) {
                changes.add(change(name, TableChange.Action.CREATE, effectOf(grant, catalog)));
            }
        });

        var next = new GraphVersion(
                bare.number(),
                bare.sources(),
                catalog,
                bare.dataflow(),
                bare.labels(),
                bare.views(),
                bare.retainMillis());
        return new Plan(
                List.copyOf(changes), plan.transition(), next, plan.nextFreeNumber(), plan.work(), plan.rebuild());
    }

    /**
     * The relations that another migration must not drop or alter beside this one, since new grants name them. Where a grant that goes
     * named one too, whoever drops it edits that grant as well. So taking one name out of a grant waits for no backfill.
     */
    static Stream<String> newlyNamed(Grants live, Grants next) {
        List<String> released = namedOnlyBy(live, next).toList();
        return namedOnlyBy(next, live).filter(relation -> !released.contains(relation));
    }

    private static Stream<String> namedOnlyBy(Grants one, Grants other) {
        return one.byName().entrySet().stream()
                .filter(named -> !other.byName().containsKey(named.getKey()))
                .flatMap(named -> named.getValue().relations().stream());
    }

    private static String effectOf(Grant grant, Catalog catalog) {
        if (grant.schemas().isEmpty()) {
            return "it holds from the swap on";
        }
        long covered = catalog.relations().keySet().stream()
                .filter(name -> grant.covers(name) && !catalog.isIndex(name))
                .count();
        return "it holds from the swap on, for the tables and views that are there (%d) and all that come"
                .formatted(covered);
    }

    private static TableChange change(String name, TableChange.Action action, String reason) {
        return new TableChange(name, action, ChangeClass.METADATA, reason, "", List.of());
    }
}
