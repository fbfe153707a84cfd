package dev.shunt.algebra;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One GRANT of a graph. Its lists are sorted.
 *
 * @param schemas each stands for all that a version has in it
 * @param grantees users and roles, which need not exist, or {@link #PUBLIC}
 */
public record Grant(List<Privilege> privileges, List<String> relations, List<String> schemas, List<String> grantees) {
    /** As a grantee, every user. As a schema, that of the names without a dot. */
    public static final String PUBLIC = "public";

    /** Its name among the definitions, which says all that it does, however it was written. */
    public String name() {
        return "grant %s on %s to %s"
                .formatted(
                        privileges.stream().map(Privilege::sqlName).collect(Collectors.joining(", ")),
                        schemas.isEmpty() ? String.join(", ", relations) : "schema " + String.join(", ", schemas),
                        String.join(", ", grantees));
    }

    public boolean covers(String relation) {
        return relations.contains(relation) || (!schemas.isEmpty() && schemas.contains(schemaOf(relation)));
    }

    public boolean isTo(Set<String> names) {
        return !Collections.disjoint(names, grantees);
    }

    private static String schemaOf(String relation) {
        int dot = relation.indexOf('.');
        return dot < 0 ? PUBLIC : relation.substring(0, dot);
    }
}
