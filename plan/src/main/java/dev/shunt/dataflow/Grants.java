package dev.shunt.dataflow;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Privilege;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The grants of one version of the graph, by their names. */
public record Grants(Map<String, Grant> byName) {
    public static final Grants NONE = new Grants(Map.of());

    private static final String HELD = Catalog.HELD_SCHEMA + ".";

    public static Grants of(List<Grant> grants) {
        var byName = new TreeMap<String, Grant>();
        grants.forEach(grant -> byName.put(grant.name(), grant));
        return new Grants(byName);
    }

    /**
     * Whether one of the grantees has the privilege. A held relation needs it in both versions: a new grant is not in force yet, and one
     * that goes was not meant for the new rows.
     */
    public boolean allow(Set<String> grantees, Privilege privilege, String relation) {
        for (Grant grant : byName.values()) {
            if (grant.covers(relation) && grant.privileges().contains(privilege) && grant.isTo(grantees)) {
                return !relation.startsWith(HELD) || allow(grantees, privilege, relation.substring(HELD.length()));
            }
        }
        return false;
    }

    /** The grantees who may read a live table or view. */
    public List<String> readersOf(String relation) {
        return byName.values().stream()
                .filter(grant -> grant.covers(relation) && grant.privileges().contains(Privilege.SELECT))
                .flatMap(grant -> grant.grantees().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Those that let one of the grantees change some rows. */
    public Stream<Grant> ofWriters(Set<String> grantees) {
        return byName.values().stream()
                .filter(grant -> grant.isTo(grantees) && !grant.privileges().equals(List.of(Privilege.SELECT)));
    }

    /** These, and a held version's on its own relations. */
    public Grants withHeld(Catalog held) {
        var all = new TreeMap<>(byName);
        held.grants()
                .byName
                .forEach((name, grant) -> all.put(
                        Catalog.held(name),
                        new Grant(
                                grant.privileges(),
                                held.relations().keySet().stream()
                                        .filter(grant::covers)
                                        .map(Catalog::held)
                                        .sorted()
                                        .toList(),
                                List.of(),
                                grant.grantees())));
        return new Grants(all);
    }
}
