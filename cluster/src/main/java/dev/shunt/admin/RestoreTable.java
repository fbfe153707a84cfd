package dev.shunt.admin;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.WrittenDefinition;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The tables that a restore adds to the graph. Each is known by its name and its key, so a user's {@code shunt_loading_docks} is none. */
public enum RestoreTable {
    /** It is there until the restore has ended. */
    MARKER("shunt_restoring_", "unfinished"),

    /** It is there while rows are loaded, and each batch writes to it. */
    GATE("shunt_loading_", "passed");

    private final String prefix;
    private final String key;
    private final Pattern text;

    RestoreTable(String prefix, String key) {
        this.prefix = prefix;
        this.key = key;
        text = Pattern.compile(
                "TABLE\\s+%s\\p{XDigit}+\\s*\\(\\s*%s\\s+BOOLEAN\\s+PRIMARY\\s+KEY".formatted(prefix, key),
                Pattern.CASE_INSENSITIVE);
    }

    /** {@code moreColumns} is empty, or begins with a comma. */
    public SourceFile definition(String backupId, String moreColumns) {
        String name = nameFor(backupId);
        return new SourceFile(
                name + ".sql", "CREATE TABLE %s (%s BOOLEAN PRIMARY KEY%s);".formatted(name, key, moreColumns));
    }

    public String nameFor(String backupId) {
        return prefix + backupId;
    }

    public boolean mayBeNamed(String table) {
        return table.startsWith(prefix);
    }

    public boolean isDefinedBy(String name, String sql) {
        return mayBeNamed(name) && text.matcher(sql).find();
    }

    public Optional<String> nameIn(List<SourceFile> graph) {
        List<SourceFile> likely =
                graph.stream().filter(file -> file.text().contains(prefix)).toList();
        return WrittenDefinition.allIn(likely).stream()
                .filter(definition -> isDefinedBy(definition.name(), definition.sql()))
                .map(WrittenDefinition::name)
                .findFirst();
    }
}
