package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableChange.Action;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.planner.PlannerRig.Write;
import dev.shunt.planner.wiring.Copy;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.StoredCopies;
import dev.shunt.testing.Postgres;
import dev.shunt.workload.Loader;
import dev.shunt.workload.TableData;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LarkspurChangesTest {
    private static final Path FOLDER = Path.of("examples/larkspur");

    @Test
    void eachChangeIsNoDearerThanItsArgumentAllows() throws IOException {
        Workload workload = Workload.read(FOLDER, 0, 1);
        var planner = new Planner();
        Plan plan = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.USUAL, 1);
        for (Workload.Change change : workload.changes()) {
            plan = planner.plan(plan.next(), change.graph(), PlannerRig.USUAL, plan.nextFreeNumber());
            JsonNode limits = new ObjectMapper()
                    .readTree(FOLDER.resolve("changes/" + change.name() + "/change.json")
                            .toFile());
            var dearest = ChangeClass.valueOf(
                    limits.get("class").asText().replace("rebuild", "green").toUpperCase(Locale.ROOT));
            List<TableChange> worked = plan.tables().stream()
                    .filter(table -> table.changeClass() != ChangeClass.METADATA)
                    .toList();

            assertThat(worked)
                    .as(change.name())
                    .hasSizeLessThanOrEqualTo(limits.get("max_worked").asInt());
            assertThat(worked)
                    .as(change.name())
                    .allMatch(table -> table.action() == Action.CREATE
                            || table.changeClass().compareTo(dearest) <= 0);
            assertThat(plan.work())
                    .containsOnlyKeys(worked.stream().map(TableChange::name).toList());
        }
        // Ties in join order go by the numbers of tables and columns, so the fresh start must have the same.
        List<SourceFile> sources = plan.next().sources();
        List<SourceFile> tables = sources.stream()
                .filter(file -> file.text().contains("CREATE TABLE"))
                .toList();
        Plan bare = planner.plan(plan.next(), tables, PlannerRig.USUAL, plan.nextFreeNumber());
        Plan fresh = planner.plan(bare.next(), sources, PlannerRig.USUAL, bare.nextFreeNumber());
        assertThat(parts(plan)).as("state after a month of changes").isLessThanOrEqualTo(parts(fresh));
    }

    @Test
    void whatAPlannerRemembersNeverAltersAPlan() throws IOException {
        Workload workload = Workload.read(FOLDER, 0, 1);
        var planner = new Planner();
        Plan live = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.USUAL, 1);
        for (Workload.Change change : workload.changes()) {
            // The same text, with no groups stored, so that what is remembered has rested on other answers.
            var _ = planner.plan(GraphVersion.EMPTY, change.graph(), PlannerRig.USUAL, 1);
            Plan fresh = new Planner().plan(live.next(), change.graph(), PlannerRig.USUAL, live.nextFreeNumber());

            live = planner.plan(live.next(), change.graph(), PlannerRig.USUAL, live.nextFreeNumber());

            assertThat(live.equals(fresh)).as(change.name()).isTrue();
        }
    }

    @Test
    void retainingAVersionMakesGoingBackFreeAndNoChangeDearer() throws IOException {
        Workload workload = Workload.read(FOLDER, 0, 1);
        var planner = new Planner();
        Plan plain = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.USUAL, 1);
        Plan retaining = plain;
        for (Workload.Change change : workload.changes()) {
            List<SourceFile> before = plain.next().sources();
            plain = planner.plan(plain.next(), change.graph(), PlannerRig.USUAL, plain.nextFreeNumber());
            retaining =
                    planner.plan(retaining.next(), change.graph(), PlannerRig.RETAINING, retaining.nextFreeNumber());

            assertThat(retaining.tables()).as(change.name()).isEqualTo(plain.tables());
            assertThat(retaining.next().released().dataflow().stores())
                    .hasSameSizeAs(plain.next().dataflow().stores());
            assertThat(planner.plan(retaining.next(), before, PlannerRig.USUAL, retaining.nextFreeNumber())
                            .work())
                    .as("going back from " + change.name())
                    .isEmpty();
        }
    }

    @Test
    void theCountersShowWhatEachChangeSaved() throws SQLException, IOException {
        Workload workload = Workload.read(FOLDER, 30_000, 1);
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            for (SourceFile table : workload.baseTables()) {
                Postgres.execute(postgres, table.text());
            }
            for (TableData table : workload.tables()) {
                Loader.load(postgres, table);
            }
            try (var rig = new PlannerRig(postgres, workload.graph())) {
                for (Workload.Change change : workload.changes()) {
                    apply(rig, change);
                }
                rig.epoch(
                        List.of(
                                new Write("scan_events", "DELETE FROM scan_events WHERE id % 9 = 0"),
                                new Write("shipments", "DELETE FROM shipments WHERE id % 9 = 0")),
                        0);
                rig.verify("after all changes, and deletes");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN (SELECT id AS cid FROM customers WHERE credit_limit > 5) c ON cid = customer_id WHERE",
                "WHERE id NOT IN (SELECT shipment_id FROM claims WHERE cause = 'lost') AND",
                "WHERE status NOT IN (SELECT industry FROM customers WHERE credit_limit < 5) AND"
            })
    void aJoinThatOnlyDropsShipmentsLeavesNoReaderGreen(String join) throws IOException {
        List<SourceFile> graph = Workload.read(FOLDER, 0, 1).graph();
        var planner = new Planner();
        Plan live = planner.plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1);
        List<SourceFile> edited = graph.stream()
                .map(file -> file.path().contains("stg_shipments")
                        ? new SourceFile(file.path(), file.text().replace("WHERE", join))
                        : file)
                .toList();

        Plan plan = planner.plan(live.next(), edited, PlannerRig.USUAL, live.nextFreeNumber());

        assertThat(plan.tables())
                .extracting(TableChange::changeClass)
                .contains(ChangeClass.BACKFILL)
                .doesNotContain(ChangeClass.GREEN);
    }

    @Test
    void rebuildingTheLedgerStopsItsDescendantsAndNothingElse() throws IOException {
        Workload workload = Workload.read(FOLDER, 0, 1);
        var planner = new Planner();
        Plan live = planner.plan(GraphVersion.EMPTY, workload.changes().get(11).graph(), PlannerRig.USUAL, 1);
        List<SourceFile> desired = workload.changes().get(12).graph();

        Plan green = planner.plan(live.next(), desired, PlannerRig.USUAL, live.nextFreeNumber());
        Plan rebuild = planner.plan(
                live.next(), desired, new PlanOptions(false, true, false, Optional.empty()), live.nextFreeNumber());

        assertThat(green.rebuild()).isEmpty();
        assertThat(rebuild.rebuild().orElseThrow().views())
                .containsExactly("account_balances", "journal_lines", "tax_ledger_monthly", "tax_return_quarterly");
        assertThat(rebuild.tables())
                .anyMatch(table -> table.changeClass() == ChangeClass.REBUILD)
                .noneMatch(table -> table.changeClass() == ChangeClass.GREEN);
        assertThat(inputs(rebuild)).isLessThan(inputs(green));
        Map<StoreId, Store> meanwhile = rebuild.transition().storesById();
        assertThat(live.next()
                        .catalog()
                        .relations()
                        .get("tax_ledger_monthly")
                        .stores()
                        .map(meanwhile::get)
                        .filter(Store.Groups.class::isInstance))
                .as("the old ledger")
                .isNotEmpty()
                .allMatch(store -> Upkeep.inputsOf(store).isEmpty());
    }

    private static int inputs(Plan plan) {
        return plan.transition().stores().stream()
                .mapToInt(store -> Upkeep.inputsOf(store).size())
                .sum();
    }

    private static void apply(PlannerRig rig, Workload.Change change) throws SQLException {
        long refreshed = change.name().startsWith("11") ? rowsWritten(rig, change, PlannerRig.FULL_REFRESH) : 0;
        if (refreshed > 0) {
            assertThat(rowsWritten(rig, change, PlannerRig.USUAL)).isPositive().isLessThan(refreshed / 20);
        }
        Store scans = rig.live().catalog().tables().get("scan_events").store();
        Plan plan = rig.begin(change.graph(), PlannerRig.USUAL);
        EpochOutcome outcome = rig.fill();
        if (List.of("01", "02", "03", "08", "09").contains(change.name().substring(0, 2))) {
            assertThat(outcome.rowsScannedByFill()).isEmpty();
            assertThat(outcome.rowsChanged()).isZero();
        }
        if (change.name().startsWith("06")) {
            assertThat(outcome.rowsScannedByFill())
                    .as("the finer groups, and the new sums for their limit")
                    .hasSize(2);
            assertThat(plan.transition().stores().stream()
                            .flatMap(store ->
                                    store instanceof Store.Derived derived ? derived.inputs().stream() : Stream.empty())
                            .filter(input -> input.fill().isPresent())
                            .flatMap(input -> Lifting.storesOf(input.flow()).stream()))
                    .isNotEmpty()
                    .doesNotContain(scans.id());
        }
        rig.swap(plan);
    }

    /** Carries the change out, and cancels it. */
    private static long rowsWritten(PlannerRig rig, Workload.Change change, PlanOptions options) throws SQLException {
        rig.begin(change.graph(), options);
        long written = rig.fill().rowsWrittenByStore().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        rig.cancel();
        rig.epoch(List.of(), 0);
        return written;
    }

    /** A column that was looked up later has a copy of its own, or exclusions, which holds no more values than a wider one would but for its key. */
    private static int parts(Plan plan) {
        var copies = new StoredCopies(Lifting.lift(plan.next().dataflow()));
        var families = new HashSet<Copy.Family>();
        return plan.next().dataflow().stores().stream()
                .filter(store -> copies.familyOf(store.id()).map(families::add).orElse(true))
                .mapToInt(store -> Part.of(store).size())
                .sum();
    }
}
