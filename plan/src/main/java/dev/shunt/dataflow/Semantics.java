package dev.shunt.dataflow;

import dev.shunt.value.Zone;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that a process computes by, and that no dataflow says. A row is retracted by computing it again, so a store may be
 * kept only by processes that agree, in whatever it uses, with those that built it.
 *
 * @param version raised by a release that changes what some function gives
 * @param zones a hash of the rules of each region, by {@link Zone#regionOf}. The version of the planner is kept among them
 * @param inheritsPlans only in the ledger: whether some view may still be read as other semantics have planned it
 */
public record Semantics(int version, Map<String, Long> zones, boolean inheritsPlans) {
    /** That of the releases which did not say theirs. */
    public static final Semantics UNRECORDED = new Semantics(1, Map.of());

    private static final int VERSION = 2;

    /** Raised by a release that changes what some text is planned as. Planning that text again tells which views it touches. */
    private static final long PLANNER_VERSION = 2;

    /**
     * Earlier builds take this entry for the rules of a zone that no view names. So a coordinator of theirs keeps most stores,
     * and strikes the entry from the ledger before it plans anything. A new component would stop it, and a new version
     * would make it set every view aside.
     */
    private static final String PLANNER = "(planner)";

    public Semantics(int version, Map<String, Long> zones) {
        this(version, zones, false);
    }

    public static Semantics ofThisProcess() {
        return Own.SEMANTICS;
    }

    public Semantics inheritingPlans() {
        return new Semantics(version, zones, true);
    }

    /** All that counts for a process that only computes what others have planned. */
    public Semantics withoutPlanner() {
        var rules = new TreeMap<>(zones);
        rules.remove(PLANNER);
        return new Semantics(version, Collections.unmodifiableMap(rules), inheritsPlans);
    }

    /**
     * Those of the builds with the first planner that had a version. The later ones only lay out and guard otherwise, so all views that
     * it has planned have the right rows, unless {@link #mayCrossKeys a join is crossed}. A release that mends other wrong rows must
     * stop relying on that.
     */
    public Semantics withFirstPlanner() {
        var all = new TreeMap<>(zones);
        all.put(PLANNER, 1L);
        return new Semantics(version, Collections.unmodifiableMap(all), inheritsPlans);
    }

    /** Whether their planner could join groups by their keys in the wrong order. */
    public boolean mayCrossKeys() {
        return zones.getOrDefault(PLANNER, 0L) < 2;
    }

    /** The stores whose own inputs may give other rows under the other semantics. */
    public List<StoreId> disputedWith(Semantics other, Dataflow dataflow) {
        var difference = new SemanticDifference(withoutPlanner(), other.withoutPlanner(), dataflow);
        return dataflow.stores().stream()
                .filter(store -> store instanceof Store.Derived derived && difference.affects(derived))
                .map(Store::id)
                .toList();
    }

    /** A class of its own, as it loads the JDK's whole database of zones. */
    private static final class Own {
        static final Semantics SEMANTICS = new Semantics(VERSION, zonesAndPlanner());

        private static Map<String, Long> zonesAndPlanner() {
            var all = new TreeMap<>(Zone.hashesOfRules());
            all.put(PLANNER, PLANNER_VERSION);
            return Collections.unmodifiableMap(all);
        }
    }
}
