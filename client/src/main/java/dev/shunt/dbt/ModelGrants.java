package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.algebra.SourceFile;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Turns the {@code grants} in the config of a model or seed into statements. */
final class ModelGrants {
    private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"]|\"\")++\"");

    private ModelGrants() {}

    /** One for each grantee, so that two people's edits of a list merge. */
    static SourceFile addTo(SourceFile view, ManifestNode node, Consumer<String> warnings) {
        var statements = new TreeSet<String>();
        node.config("grants").propertyStream().forEach(entry -> {
            // A plus adds to what the project grants, which dbt has done by now.
            String privilege = entry.getKey().replaceFirst("^\\+", "").toUpperCase(Locale.ROOT);
            if (!Set.of("SELECT", "ALL", "ALL PRIVILEGES").contains(privilege)) {
                warnings.accept("The grant of %s on %s is left out: a view can only be read."
                        .formatted(privilege, node.label()));
                return;
            }
            JsonNode grantees = entry.getValue();
            for (JsonNode grantee : grantees.isArray() || grantees.isNull() ? grantees : List.of(grantees)) {
                if (!grantee.isTextual() || grantee.asText().isBlank()) {
                    throw new IllegalArgumentException(
                            "The grants of %s have %s where the name of a user or role belongs."
                                    .formatted(node.label(), grantee));
                }
                statements.add("GRANT SELECT ON %s TO %s;\n"
                        .formatted(node.sqlName(), sqlName(grantee.asText().strip())));
            }
        });
        return new SourceFile(view.path(), view.text() + String.join("", statements));
    }

    /** dbt gives PostgreSQL the name as it is written, so it is folded unless it has quotes. */
    private static String sqlName(String grantee) {
        return QUOTED.matcher(grantee).matches() ? grantee : ManifestNode.quoted(grantee.toLowerCase(Locale.ROOT));
    }
}
