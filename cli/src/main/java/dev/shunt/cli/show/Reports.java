package dev.shunt.cli.show;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableWork;
import dev.shunt.change.Units;
import dev.shunt.topology.MembershipState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Migrations and the cluster's state, in words. */
public final class Reports {
    private Reports() {}

    public static String migration(MigrationReport report) {
        String state = switch (report.phase()) {
            case FILLING -> "is filling after";
            case HELD -> "is held for diff, promote or cancel, and was ready in";
            case SWAPPING -> "is swapping after";
            case DONE -> "was live in";
            case ROLLING_BACK -> "is rolling back after";
            case ROLLED_BACK -> "was rolled back after";
        };
        return Words.format(
                "Migration %d %s %.1f s: %s.%s%s%s%s",
                report.id(),
                state,
                report.elapsedMillis() / 1000.0,
                classes(report.tables()),
                report.detail().isEmpty() ? "" : " Reason: " + report.detail(),
                report.late()
                        ? Words.format(
                                " Late: the bound was %.1f s.",
                                report.estimate().upperSeconds())
                        : "",
                report.refusedSteps() == 0
                        ? ""
                        : " " + report.refusedSteps() + " steps of a deposed coordinator were refused.",
                report.work().isEmpty() ? " No row was touched." : work(report));
    }

    public static String history(MigrationApi.History history) {
        return history.migrations().isEmpty()
                ? "No migrations yet."
                : history.migrations().stream()
                        .map(report ->
                                Instant.ofEpochMilli(report.startedAtMillis()).truncatedTo(ChronoUnit.SECONDS) + "  "
                                        + report.author() + "  " + migration(report))
                        .collect(Collectors.joining("\n"));
    }

    public static String status(Status status) {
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
        status.nodes()
                .forEach(node -> node.slow()
                        .ifPresent(resource -> text.add("The %s of node %d is slow, so other nodes do its work."
                                .formatted(resource, node.node()))));
        status.migration().map(Reports::migration).ifPresent(text::add);
        status.catchingUp().map(Reports::catchingUp).ifPresent(text::add);
        status.setAside()
                .forEach(group -> text.add(Words.format(
                        "%s, set aside %.0f s ago because %s: %s.",
                        group.failed() ? "Failed" : "Catching up",
                        group.seconds(),
                        group.reason(),
                        String.join(", ", group.views()))));
        text.add("").add("node  state  membership  voter  leads  replicas  behind  address                host");
        status.nodes()
                .forEach(node -> text.add("%4d  %-5s  %-10s  %-5s  %5d  %8d  %6d  %-21s  %s"
                        .formatted(
                                node.node(),
                                stateOf(node),
                                Words.lower(node.membershipState()),
                                node.voter() ? "yes" : "",
                                node.shardsLed(),
                                node.replicas(),
                                node.replicasBehind(),
                                node.endpoint(),
                                node.host())));
        if (!status.sources().isEmpty()) {
            text.add("").add("source            kind      state           changes  rejected           lag  detail");
            status.sources().forEach(source -> text.add(source(source)));
        }
        return text.toString();
    }

    private static String stateOf(StatusApi.NodeStatus node) {
        if (node.membershipState() == MembershipState.REMOVED) {
            return "";
        }
        return node.up() ? node.slow().map(_ -> "slow").orElse("up") : "down";
    }

    private static String source(SourceStatus source) {
        String unit = source.kind() == SourceSpec.Kind.POSTGRES ? " B" : "";
        return String.format(
                Locale.ROOT,
                "%-16s  %-8s  %-9s  %,12d  %,8d  %12s  %s",
                source.name(),
                Words.lower(source.kind()),
                Words.lower(source.state()),
                source.changes(),
                source.rejected(),
                source.lag()
                        .map(lag -> String.format(Locale.ROOT, "%,d%s", lag, unit))
                        .orElse(""),
                source.detail());
    }

    private static String catchingUp(StatusApi.CatchingUp frozen) {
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
                .map(entry -> entry.getValue() + " " + Words.lower(entry.getKey()))
                .collect(Collectors.joining(", "));
    }

    private static String work(MigrationReport report) {
        Estimate estimate = report.estimate();
        return Words.format(
                "\n  %,d rows read, %,d written, %s of disk. Estimated: %.1f s, %,d read, %,d written, up to %s.",
                report.work().stream().mapToLong(TableWork::rowsRead).sum(),
                report.work().stream().mapToLong(TableWork::rowsWritten).sum(),
                Units.size(report.diskBytes()),
                estimate.seconds(),
                estimate.rowsRead(),
                estimate.rowsWritten(),
                Units.size(estimate.diskBytes()));
    }
}
