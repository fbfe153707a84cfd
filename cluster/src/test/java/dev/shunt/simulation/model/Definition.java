package dev.shunt.simulation.model;

import dev.shunt.algebra.SourceFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One definition of the graph, as SQL. {@link Expected} says the same in Java. */
public record Definition(SortedSet<Feature> features, boolean changelogs) {
    public static final Definition PLAIN = new Definition(new TreeSet<>(), false);
    public static final Definition WITH_CHANGELOGS = new Definition(new TreeSet<>(), true);
    public static final Duration CHANGES_KEPT = Duration.ofSeconds(10);

    static final int DEFAULT_WEIGHT = 5;

    public boolean has(Feature feature) {
        return features.contains(feature);
    }

    public Definition toggle(Feature feature) {
        var next = new TreeSet<>(features);
        if (!next.remove(feature)) {
            next.add(feature);
        }
        return new Definition(next, changelogs);
    }

    /** Those of {@link Feature#definition} that the other has another text for. */
    public Set<String> differencesFrom(Definition other) {
        return Stream.of(Feature.values())
                .filter(feature -> has(feature) != other.has(feature))
                .map(Feature::definition)
                .collect(Collectors.toSet());
    }

    /** This one, with the other's text for these definitions. */
    public Definition taking(Set<String> definitions, Definition other) {
        return new Definition(
                Stream.of(Feature.values())
                        .filter(feature ->
                                definitions.contains(feature.definition()) ? other.has(feature) : has(feature))
                        .collect(Collectors.toCollection(TreeSet::new)),
                changelogs || other.changelogs);
    }

    public List<SourceFile> sources() {
        var files = new TreeMap<String, String>();
        addTables(files);
        addViews(files);
        return files.entrySet().stream()
                .map(file -> new SourceFile(file.getKey() + ".sql", file.getValue()))
                .toList();
    }

    int floor() {
        return has(Feature.HIGHER_FLOOR) ? 40 : 10;
    }

    private void addTables(Map<String, String> files) {
        table(
                files,
                "customers",
                false,
                "region %s NOT NULL".formatted(has(Feature.SMALL_REGIONS) ? "SMALLINT" : "INT"));
        table(files, "counters", has(Feature.TEXT_COUNTERS), "n INT NOT NULL");
        table(
                files,
                "orders",
                has(Feature.TEXT_KEYS),
                "customer INT NOT NULL, amount INT NOT NULL"
                        + when(Feature.WEIGHTS, ", weight INT NOT NULL DEFAULT " + DEFAULT_WEIGHT));
        if (has(Feature.NOTES)) {
            table(files, "notes", false, "topic INT NOT NULL");
        }
    }

    private void addViews(Map<String, String> files) {
        String key = has(Feature.OTHER_KEY) ? "amount % 7" : "customer";
        view(
                files,
                "by_customer",
                "SELECT %s AS buyer, count(*) AS n, sum(amount) AS total%s%s FROM orders WHERE amount >= %d GROUP BY %s"
                        .formatted(
                                key,
                                when(Feature.LARGEST_AMOUNT, ", max(amount) AS largest"),
                                when(Feature.DOUBLED_COUNT, ", 2 * count(*) AS doubled"),
                                floor(),
                                key));
        view(files, "by_region", """
                SELECT c.region, sum(b.total) AS total
                FROM by_customer b JOIN customers c ON c.id = b.buyer GROUP BY c.region""");
        String spread = has(Feature.COARSE_SPREAD) ? "amount / 25" : "amount / 25, customer";
        view(
                files,
                "spread",
                "SELECT %s, count(*) AS n FROM orders GROUP BY %s"
                        .formatted(spread.replace("25", "25 AS band"), spread));
        if (has(Feature.NOTES)) {
            view(files, "topics", "SELECT topic, count(*) AS n FROM notes GROUP BY topic");
        }
        if (has(Feature.WEIGHTS)) {
            view(files, "loads", "SELECT customer, sum(weight) AS weight FROM orders GROUP BY customer");
        }
        if (has(Feature.FAILING)) {
            view(files, "shares", "SELECT customer, sum(1000 / amount) AS share FROM orders GROUP BY customer");
        }
    }

    private String when(Feature feature, String text) {
        return has(feature) ? text : "";
    }

    private static void table(Map<String, String> files, String name, boolean textKey, String columns) {
        files.put(name, "CREATE TABLE %s (id %s PRIMARY KEY, %s);".formatted(name, textKey ? "TEXT" : "INT", columns));
    }

    private void view(Map<String, String> files, String name, String query) {
        String options = changelogs ? " WITH (changelog = '%d s')".formatted(CHANGES_KEPT.toSeconds()) : "";
        files.put(name, "CREATE MATERIALIZED VIEW %s%s AS %s;".formatted(name, options, query));
    }
}
