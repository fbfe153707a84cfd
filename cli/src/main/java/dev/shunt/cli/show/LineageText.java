package dev.shunt.cli.show;

import dev.shunt.change.Lineage;
import java.util.List;
import java.util.StringJoiner;

/** One relation's columns, each with its neighbours above and below. */
public final class LineageText {
    private LineageText() {}

    public static String of(Lineage.Relation relation, Lineage graph) {
        var text = new StringJoiner("\n");
        text.add("%s is a %s, defined in %s."
                .formatted(relation.name(), relation.view() ? "view" : "table", relation.path()));
        if (!relation.rowsFrom().isEmpty()) {
            text.add("Its rows depend on " + Words.some(relation.rowsFrom()) + ".");
        }
        text.add("");
        for (Lineage.Column column : relation.columns()) {
            text.add(column.name() + "  " + column.type());
            if (!column.from().isEmpty()) {
                text.add("    from:    " + Words.some(column.from()));
            }
            List<String> readers = readersOf(new Lineage.Origin(relation.name(), column.name()), graph);
            if (!readers.isEmpty()) {
                text.add("    used by: " + Words.some(readers));
            }
        }
        return text.toString();
    }

    private static List<String> readersOf(Lineage.Origin origin, Lineage graph) {
        return graph.relations().stream()
                .filter(view -> view.rowsFrom().contains(origin)
                        || view.columns().stream()
                                .anyMatch(column -> column.from().contains(origin)))
                .map(Lineage.Relation::name)
                .toList();
    }
}
