package dev.shunt.dataflow;

import dev.shunt.value.Zone;
import java.util.List;
import java.util.Map;

/**
 * All that a process computes by, and that no dataflow says. A row is retracted by computing it again, so a store may be
 * kept only by processes that agree, in whatever it uses, with those that built it.
 *
 * @param version raised by a release that changes what some function gives, or what some text is planned as
 * @param zones a hash of the rules of each region, by {@link Zone#regionOf}
 * @param inheritsPlans only in the ledger: whether some view may still be read as other semantics have planned it
 */
public record Semantics(int version, Map<String, Long> zones, boolean inheritsPlans) {
    /** That of the releases which did not say theirs. */
    public static final Semantics UNRECORDED = new Semantics(1, Map.of());

    private static final int VERSION = 2;

    public Semantics(int version, Map<String, Long> zones) {
        this(version, zones, false);
    }

    public static Semantics ofThisProcess() {
        return Own.SEMANTICS;
    }

    public Semantics inheritingPlans() {
        return new Semantics(version, zones, true);
    }

    /** The stores whose own inputs may give other rows under the other semantics. */
    public List<StoreId> disputedWith(Semantics other, Dataflow dataflow) {
        var difference = new SemanticDifference(this, other, dataflow);
        return dataflow.stores().stream()
                .filter(store -> store instanceof Store.Derived derived && difference.affects(derived))
                .map(Store::id)
                .toList();
    }

    /** A class of its own, as it loads the JDK's whole database of zones. */
    private static final class Own {
        static final Semantics SEMANTICS = new Semantics(VERSION, Zone.hashesOfRules());
    }
}
