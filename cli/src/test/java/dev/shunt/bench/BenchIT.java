package dev.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.bench.report.Cost;
import dev.shunt.bench.report.Report;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class BenchIT {
    private static final String WORKLOAD = "bench/src/test/resources/workloads/orders";

    @TempDir
    Path folder;

    @Test
    void measuresAndVerifiesAWorkloadAndThenRefusesTheUsedCluster() throws Exception {
        Path chart = folder.resolve("chart.svg");
        try (var cluster = LocalCluster.start(folder, 1)) {
            String postgres = Postgres.shared().freshUrl();
            var result = bench(
                    cluster,
                    WORKLOAD,
                    "--check-totals",
                    "--verify",
                    "--whole-reads",
                    "--readers=3",
                    "--read-rate=100",
                    "--postgres",
                    postgres,
                    "--chart",
                    chart.toString());

            assertThat(result.exit()).as(result.err()).isZero();
            Report report = Json.read(result.out(), Report.class);
            assertThat(report.changes()).containsExactly("01-rename", "02-large-orders");
            assertThat(report.times()).extracting(Report.Times::system).containsExactly("Shunt", "PostgreSQL");
            assertThat(report.times()).allMatch(times -> times.firstBuild() > 0);
            assertThat(report.readsAfterSwap())
                    .flatExtracting(Report.ReadsAfterSwap::views)
                    .extracting(Report.ViewRead::view)
                    .containsExactly("shop_totals", "large_orders");
            assertThat(report.costs())
                    .extracting(Cost::change)
                    .containsExactly("first build", "01-rename", "02-large-orders");
            assertThat(report.costs()).allMatch(cost -> cost.diskBytes() <= cost.boundDiskBytes());
            assertThat(report.costs().getFirst().diskBytes()).isPositive();
            assertThat(report.answers().wrong()).isEmpty();
            assertThat(report.answers().tablesVerified()).isEqualTo(3);
            assertThat(report.answers().invariantsChecked()).isPositive();
            Report.Phase phase = report.changing();
            assertThat(List.of(phase.lag(), phase.acknowledgement(), phase.pointRead(), phase.rangeRead()))
                    .allMatch(latency -> latency.samples() > 0);
            Report.Application reads = report.application().orElseThrow();
            assertThat(reads.changing().perSecond()).isPositive();
            assertThat(reads.shareWithRows()).isPositive();
            assertThat(reads.singleReads())
                    .flatExtracting(Report.SingleReads::reads)
                    .extracting(Report.SingleRead::name)
                    .containsExactly("cheapest", "notes", "cheapest", "notes");
            var svg = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(chart.toFile());
            assertThat(svg.getDocumentElement().getTextContent()).contains("02-large-orders", "PostgreSQL");

            assertThat(bench(cluster, WORKLOAD).err()).contains("needs an empty cluster");
        }
    }

    @Test
    void goesOnFromPartsThatWereLoadedApartAndChecksThemAgainstTheGenerator() throws Exception {
        try (var cluster = LocalCluster.start(folder, 1)) {
            assertThat(bench(cluster, WORKLOAD, "--part=1/2").exit()).isZero();
            assertThat(bench(cluster, WORKLOAD, "--loaded").err()).contains("Load every part");
            assertThat(bench(cluster, WORKLOAD, "--part=2/2").exit()).isZero();
            try (var connection = cluster.connect(0);
                    var statement = connection.createStatement()) {
                statement.execute("DELETE FROM orders WHERE id = 7");
            }

            var result = bench(cluster, WORKLOAD, "--loaded", "--check-totals", "--changes=0");

            assertThat(result.exit()).as(result.err()).isEqualTo(6);
            assertThat(Json.read(result.out(), Report.class).answers().wrong())
                    .anyMatch(wrong -> wrong.startsWith("sum(id) of orders"));
        }
    }

    @Test
    void failsOnABrokenInvariant() throws Exception {
        Path workload =
                Files.createDirectories(folder.resolve("workload/changes")).getParent();
        Files.copy(Path.of(WORKLOAD, "data.json"), workload.resolve("data.json"));
        Files.copy(
                Path.of(WORKLOAD, "graph/orders.sql"),
                Files.createDirectory(workload.resolve("graph")).resolve("orders.sql"));
        Files.writeString(workload.resolve("reads.json"), """
                {"invariants": ["SELECT (SELECT sum(orders) FROM traffic_marks), (SELECT count(note) FROM orders)"]}
                """);
        try (var cluster = LocalCluster.start(folder, 1)) {
            var result = bench(cluster, workload.toString());

            assertThat(result.exit()).as(result.err()).isEqualTo(6);
            assertThat(result.err()).contains("WRONG", "count(note)");
        }
    }

    private static LocalCluster.Result bench(LocalCluster cluster, String workload, String... more) {
        var arguments = new ArrayList<>(List.of("bench", "--json", "--workload", workload));
        arguments.addAll(List.of("--rows=2000", "--rate=500", "--seed=1", "--settle=0", "--hold=1"));
        arguments.addAll(List.of(more));
        return cluster.shunt(arguments.toArray(String[]::new));
    }
}
