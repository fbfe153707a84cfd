package dev.shunt.dataflow;

import dev.shunt.value.Zone;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * All that a process computes by, and that no dataflow says. A row is retracted by computing it again, so a store may be
 * kept only by processes that agree, in whatever it uses, with those that built it.
 *
 * @param version raised by a release that changes what some function gives, or mends a plan. All views are then built again
 * @param zones a hash of the JDK's rules for each region, by {@link Zone#regionOf}, and the revision of the {@link MendedCalls}
 */
public record Semantics(int version, Map<String, Long> zones) {
    private static final int VERSION = 3;

    public static Semantics ofThisProcess() {
        return Own.SEMANTICS;
    }

    /** Whether the other may have planned a text differently, if only by folding a {@linkplain MendedCalls mended call} of constants. */
    public boolean plansUnlike(Semantics other) {
        return version != other.version
                || !Objects.equals(zones.get(MendedCalls.KEY), other.zones.get(MendedCalls.KEY));
    }

    /** The stores whose own inputs may give other rows under the other semantics. */
    public List<StoreId> disputedWith(Semantics other, Dataflow dataflow) {
        var inZones = new ZoneDifference(zones, other.zones);
        return dataflow.stores().stream()
                .filter(store -> store instanceof Store.Derived derived
                        && !derived.inputs().isEmpty()
                        && (version != other.version || inZones.affects(derived)))
                .map(Store::id)
                .toList();
    }

    /** A class of its own, as it loads the JDK's whole database of zones. */
    private static final class Own {
        static final Semantics SEMANTICS = new Semantics(VERSION, rules());

        private static Map<String, Long> rules() {
            var rules = new TreeMap<>(Zone.hashesOfRules());
            rules.put(MendedCalls.KEY, MendedCalls.REVISION);
            return Collections.unmodifiableMap(rules);
        }
    }
}
