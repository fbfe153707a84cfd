package dev.shunt.sources.sink;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.SqlException;
import java.util.ArrayList;
import java.util.List;

/** The SQL that {@code shunt import} writes. */
public final class TableText {
    private TableText() {}

    /** All names are quoted already. An empty key is none. */
    public static String of(List<String> name, List<String> columns, List<String> key) {
        var lines = new ArrayList<>(columns);
        if (!key.isEmpty()) {
            lines.add("PRIMARY KEY (%s)".formatted(String.join(", ", key)));
        }
        return "CREATE TABLE %s (\n    %s\n);\n".formatted(String.join(".", name), String.join(",\n    ", lines));
    }

    /** Its schema, if it has one, and its name. */
    public static List<String> partsOf(String table) {
        return List.of(table.split("\\.", 2));
    }

    /** It may have constraints and a default. */
    public static boolean isType(String type) {
        return isValid("CREATE TABLE t (c %s);".formatted(type));
    }

    /** Only if it needs that. */
    public static String quote(String name) {
        return name.matches("[a-z_][a-z0-9_]*")
                        && isValid("CREATE TABLE %s (%<s int, PRIMARY KEY (%<s));".formatted(name))
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    private static boolean isValid(String sql) {
        try {
            var _ = new GraphReader().read(List.of(new SourceFile("table", sql)));
            return true;
        } catch (SqlException _) {
            return false;
        }
    }
}
