package dev.shunt.cli;

import dev.shunt.admin.Protocol;
import dev.shunt.admin.Protocol.MigrationReport;
import dev.shunt.admin.Protocol.PlanReply;
import dev.shunt.admin.Protocol.Status;
import dev.shunt.admin.TableChange;
import dev.shunt.admin.Units;
import dev.shunt.topology.Standing;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The cluster's replies, in words. */
final class Reports {
    private Reports() {}

    static String plan(PlanReply plan) {
        return plan(plan, Integer.MAX_VALUE);
    }

    static String plan(PlanReply plan, int tablesShown) {
        if (plan.tables().isEmpty()) {
            return "No changes.";
        }
        var text = new StringJoiner("\n");
        List<TableChange> shown = plan.tables().stream().limit(tablesShown).toList();
        int width =
                shown.stream().mapToInt(table -> table.name().length()).max().orElseThrow();
        for (TableChange table : shown) {
            String head = String.format(
                    Locale.ROOT,
                    "%s %-" + width + "s  %-8s  ",
                    sign(table.action()),
                    table.name(),
                    lower(table.changeClass()));
            String indent = " ".repeat(head.length());
            text.add(head + table.reason());
            if (!table.obstacle().isEmpty()) {
                text.add(indent + "not cheaper: " + table.obstacle());
            }
            if (!table.readsFrom().isEmpty()) {
                text.add(indent + "reads: " + String.join(", ", table.readsFrom()));
            }
            plan.estimate()
                    .flatMap(estimate -> EstimateReports.table(estimate, table.name()))
                    .ifPresent(cost -> text.add(indent + cost));
        }
        if (shown.size() < plan.tables().size()) {
            text.add("  and " + (plan.tables().size() - shown.size()) + " more");
        }
        text.add(String.format(
                Locale.ROOT,
                "%s, %d untouched; about %.1f s.",
                classes(plan.tables()),
                plan.untouched(),
                plan.estimatedSeconds()));
        plan.estimate().flatMap(EstimateReports::total).ifPresent(text::add);
        return text.toString();
    }

    static String migration(MigrationReport report) {
        String state = switch (report.phase()) {
            case FILLING -> "is filling after";
            case HELD -> "is held for diff, promote or cancel, and was ready in";
            case SWAPPING -> "is swapping after";
            case DONE -> "was live in";
            case ROLLING_BACK -> "is rolling back after";
            case ROLLED_BACK -> "was rolled back after";
        };
        return String.format(
                Locale.ROOT,
                "Migration %d %s %.1f s: %s; %,d rows read, %,d written, %s of disk%s. %s%s",
                report.id(),
                state,
                report.elapsedMillis() / 1000.0,
                classes(report.tables()),
                report.work().stream().mapToLong(Protocol.TableWork::rowsRead).sum(),
                report.work().stream()
                        .mapToLong(Protocol.TableWork::rowsWritten)
                        .sum(),
                Units.size(report.diskBytes()),
                report.refusedSteps() == 0
                        ? ""
                        : "; " + report.refusedSteps() + " steps of a deposed coordinator refused",
                EstimateReports.againstOutcome(report),
                report.detail().isEmpty() ? "" : " Reason: " + report.detail());
    }

    static String history(Protocol.History history) {
        return history.migrations().isEmpty()
                ? "No migrations yet."
                : history.migrations().stream()
                        .map(report ->
                                Instant.ofEpochMilli(report.startedAtMillis()).truncatedTo(ChronoUnit.SECONDS) + "  "
                                        + report.author() + "  " + migration(report))
                        .collect(Collectors.joining("\n"));
    }

    static String status(Status status) {
        var text = new StringJoiner("\n");
        text.add("%s. Node %d coordinates, in term %d."
                .formatted(status.healthy() ? "Healthy" : "Not healthy", status.coordinator(), status.term()));
        text.add("Version %d has %d tables and %d views. Committed up to %d, readable up to %d."
                .formatted(
                        status.liveVersion(),
                        status.tables(),
                        status.views(),
                        status.committedPoint(),
                        status.publishedPoint()));
        status.migration().map(Reports::migration).ifPresent(text::add);
        status.catchingUp().map(Reports::catchingUp).ifPresent(text::add);
        text.add("").add("node  state  standing  seat  leads  replicas  behind  address                host");
        status.nodes()
                .forEach(node -> text.add("%4d  %-5s  %-8s  %-4s  %5d  %8d  %6d  %-21s  %s"
                        .formatted(
                                node.node(),
                                node.standing() == Standing.REMOVED ? "" : node.up() ? "up" : "down",
                                lower(node.standing()),
                                node.seat() ? "yes" : "",
                                node.shardsLed(),
                                node.replicas(),
                                node.replicasBehind(),
                                node.endpoint(),
                                node.host())));
        return text.toString();
    }

    private static String catchingUp(Protocol.CatchingUp frozen) {
        return "Catching up from commit point %d, %s: %s."
                .formatted(
                        frozen.point(),
                        frozen.secondsLeft() > 0
                                ? String.format(Locale.ROOT, "with about %.1f s to go", frozen.secondsLeft())
                                : "later than estimated",
                        String.join(", ", frozen.views()));
    }

    private static String classes(List<TableChange> tables) {
        return tables.stream()
                .collect(Collectors.groupingBy(TableChange::changeClass, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> entry.getValue() + " " + lower(entry.getKey()))
                .collect(Collectors.joining(", "));
    }

    private static String sign(TableChange.Action action) {
        return switch (action) {
            case CREATE -> "+";
            case ALTER -> "~";
            case DROP -> "-";
            case DOWNSTREAM -> ">";
        };
    }

    private static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
