package dev.shunt.console.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.Vitals;
import dev.shunt.dataflow.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class MetricsTest {
    private static final Catalog.Readable ANY = new Catalog.Readable(List.of(), List.of(), List.of());

    /** In the middle of a rebuild, with a node down and a source in trouble. */
    private static final String VITALS = """
            {"serving": true, "fenced_steps": 3, "flow": {"committed_rows": 900}, "disks": [{"node": 0, "free_bytes": 5}],
             "status": {
               "lag_seconds": 0.25,
               "nodes": [{"node": 0, "up": true, "membership_state": "member"}, {"node": 1, "membership_state": "member"}],
               "catching_up": {"views": ["stopped"]},
               "migrations": [{
                 "tables": [{"name": "stopped"}],
                 "phase": "filling", "elapsed_millis": 40000, "estimate": {"upper_seconds": 30, "rows_read": 100},
                 "work": [{"name": "stopped", "rows_read": 20}], "unsaved_work": [{"name": "stopped", "rows_written": 5}]}],
               "sources": [{"name": "shop", "kind": "kafka", "state": "retrying", "lag": 7, "lag_seconds": 671, "feeds": ["fed"]}],
               "sinks": [{"name": "out", "state": "retrying", "lag_seconds": 90}],
               "expiry": {"held_back_seconds": 3600, "tables": [{"table": "events", "expired_rows": 5, "obstacle": "bigint out of range"}]},
               "set_aside": [{"views": ["broken"], "failed": true}],
               "failing": [{"views": ["ratio"], "error": "division by zero", "row": "(1, 0)"}]}}
            """;

    private final String text = Metrics.of(
            Optional.of(Json.read(VITALS, Vitals.class)),
            new Catalog(Map.of(), Map.of("stopped", ANY, "a \"fresh\" one", ANY, Catalog.held("stopped"), ANY)));

    @Test
    void aStoppedViewLagsByTheAgeOfItsRebuild() {
        assertThat(text.lines().filter(line -> line.startsWith("shunt_view_lag_seconds")))
                .containsExactlyInAnyOrder(
                        "shunt_view_lag_seconds{view=\"stopped\"} 40.0",
                        "shunt_view_lag_seconds{view=\"a \\\"fresh\\\" one\"} 0.25");
    }

    @Test
    void troubleShows() {
        assertThat(text.lines())
                .contains(
                        "shunt_node_up{node=\"1\"} 0.0",
                        "shunt_fenced_steps_total 3.0",
                        "shunt_expiry_needs_confirmation 1.0",
                        "shunt_expiry_waits{table=\"events\"} 1.0",
                        "shunt_migration_done_rows 25.0",
                        "shunt_migration_late 1.0",
                        "shunt_source_state{source=\"shop\",state=\"retrying\"} 1.0",
                        "shunt_source_state{source=\"shop\",state=\"streaming\"} 0.0");
    }

    @Test
    void anAlertNamesEachViewThatFailsOrIsFarBehindItsOrigin() throws IOException {
        var views = Map.of("ratio", ANY, "broken", ANY, "fed", ANY, "sound", ANY);
        String scraped = Metrics.of(Optional.of(Json.read(VITALS, Vitals.class)), new Catalog(Map.of(), views));

        assertThat(viewsMatching("ShuntViewFailing", scraped)).containsExactlyInAnyOrder("ratio", "broken");
        assertThat(viewsMatching("ShuntViewBehind", scraped)).containsExactly("fed");
    }

    /** Evaluates a rule of the form {@code max by (job, view) (metric) > limit}. */
    private static List<String> viewsMatching(String alert, String scraped) throws IOException {
        Matcher rule = Pattern.compile(alert + "\\s+expr: max by \\(job, view\\) \\((\\w+)\\) > (\\d+)\n")
                .matcher(Files.readString(Path.of("deploy/alerts.yml")));
        assertThat(rule.find()).as("the rule %s", alert).isTrue();
        return Pattern.compile(rule.group(1) + "\\{view=\"(\\w+)\"} (\\S+)")
                .matcher(scraped)
                .results()
                .filter(series -> Double.parseDouble(series.group(2)) > Double.parseDouble(rule.group(2)))
                .map(series -> series.group(1))
                .toList();
    }

    @Test
    void theAlertsAndTheDocumentNameTheMetricsThatThereAre() throws IOException {
        String alerts = Files.readString(Path.of("deploy/alerts.yml"));
        String document = Files.readString(Path.of("docs/operations.md"));
        assertThat(all("shunt_\\w+", alerts)).isNotEmpty().isSubsetOf(all("shunt_\\w+", text));
        assertThat(all("shunt_\\w+", document)).containsAll(all("shunt_\\w+", text));
        assertThat(all("Shunt[A-Z]\\w+", document)).isEqualTo(all("Shunt[A-Z]\\w+", alerts));
    }

    private static Set<String> all(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }
}
