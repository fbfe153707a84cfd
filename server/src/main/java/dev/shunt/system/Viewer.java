package dev.shunt.system;

import dev.shunt.algebra.IndexDefinition;
import dev.shunt.algebra.Privilege;
import dev.shunt.dataflow.Catalog;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The user who reads the system tables.
 *
 * @param readsAll whether their role lets them read every table and view
 * @param grantees the names by which a grant reaches them
 */
public record Viewer(boolean readsAll, Set<String> grantees, BiPredicate<Privilege, String> privileges) {
    boolean reads(String relation) {
        return privileges.test(Privilege.SELECT, relation);
    }

    /** Only the tables and views on which they have some privilege, and the indexes of those. */
    public Catalog partOf(Catalog catalog) {
        var visible = new LinkedHashMap<>(catalog.relations());
        visible.entrySet()
                .removeIf(named -> !hasAnyPrivilegeOn(
                        named.getValue().index().map(IndexDefinition::relation).orElse(named.getKey())));
        var tables = new LinkedHashMap<>(catalog.tables());
        tables.keySet().retainAll(visible.keySet());
        return new Catalog(tables, visible, catalog.grants());
    }

    public boolean hasAnyPrivilegeOn(String relation) {
        return Stream.of(Privilege.values()).anyMatch(privilege -> privileges.test(privilege, relation));
    }
}
