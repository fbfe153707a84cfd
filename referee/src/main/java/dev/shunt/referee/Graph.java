package dev.shunt.referee;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** One version of a graph: each object's name and the statement that creates it. */
record Graph(Map<String, String> statements) {
    private static final Pattern CREATE = Pattern.compile("(?i)CREATE\\s+(?:TABLE|MATERIALIZED\\s+VIEW)\\s+(\\w+)");
    private static final Pattern VIEW = Pattern.compile("(?i)CREATE\\s+MATERIALIZED\\s+VIEW");
    private static final Pattern SOURCE = Pattern.compile("(?i)(?:\\bFROM|\\bJOIN|,)\\s+\\(*(\\w+)");

    static Graph empty() {
        return new Graph(new TreeMap<>());
    }

    /** This graph with the SQL files below {@code folder} laid over it and {@code dropped} removed. */
    Graph overlay(Path folder, Collection<String> dropped) throws IOException {
        var next = new TreeMap<>(statements);
        dropped.forEach(next::remove);
        try (var files = Files.walk(folder)) {
            for (Path file : files.filter(
                            f -> f.toString().endsWith(".sql") && !("/" + folder.relativize(f)).contains("/."))
                    .toList()) {
                String sql = Files.readString(file);
                var create = CREATE.matcher(withoutComments(sql));
                if (!create.find()) throw new IOException(file + " creates no table or view");
                next.put(create.group(1).toLowerCase(Locale.ROOT), sql);
            }
        }
        return new Graph(next);
    }

    Graph with(String name, String sql) {
        var next = new TreeMap<>(statements);
        next.put(name, sql);
        return new Graph(next);
    }

    boolean isView(String name) {
        return statements.containsKey(name) && VIEW.matcher(sql(name)).find();
    }

    List<String> tables() {
        return statements.keySet().stream().filter(name -> !isView(name)).toList();
    }

    /** Every view, each after those it reads. */
    List<String> views() {
        return viewsNeededFor(statements.keySet());
    }

    /** The views among {@code names} and all views above them, each after those it reads. */
    List<String> viewsNeededFor(Collection<String> names) {
        var ordered = new LinkedHashSet<String>();
        var seen = new HashSet<String>();
        names.forEach(name -> visit(name, seen, ordered));
        return new ArrayList<>(ordered);
    }

    private void visit(String name, Set<String> seen, Set<String> ordered) {
        if (!isView(name) || !seen.add(name)) return;
        inputs(name).forEach(input -> visit(input, seen, ordered));
        ordered.add(name);
    }

    /** Found by name, so a column must not share its name with a table or view. */
    Set<String> inputs(String view) {
        var inputs = new TreeSet<String>();
        SOURCE.matcher(sql(view))
                .results()
                .forEach(match -> inputs.add(match.group(1).toLowerCase(Locale.ROOT)));
        inputs.retainAll(statements.keySet());
        inputs.remove(view);
        return inputs;
    }

    /** What a naive dependency walk recomputes: each view whose text differs, and all below it. */
    List<String> downstreamOfChangesSince(Graph before) {
        var affected = new LinkedHashSet<String>();
        for (String view : views()) {
            boolean edited = !statements.get(view).equals(before.statements.get(view));
            if (edited || inputs(view).stream().anyMatch(affected::contains)) affected.add(view);
        }
        return new ArrayList<>(affected);
    }

    String sql(String name) {
        return withoutComments(statements.get(name));
    }

    /** The view's statement, creating {@code kind} (such as "TEMP TABLE") instead. */
    String sqlAs(String kind, String view) {
        return VIEW.matcher(sql(view)).replaceFirst("CREATE " + kind);
    }

    Path writeTo(Path folder) throws IOException {
        Files.createDirectories(folder);
        for (var entry : statements.entrySet()) {
            Files.writeString(folder.resolve(entry.getKey() + ".sql"), entry.getValue());
        }
        return folder;
    }

    private static String withoutComments(String sql) {
        return sql.replaceAll("--[^\n]*", "");
    }
}
