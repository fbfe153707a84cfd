package dev.shunt.cli.show;

import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableWork;
import dev.shunt.change.TimelineText;
import dev.shunt.change.Units;
import dev.shunt.topology.MembershipState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Migrations and the cluster's state, in words. */
public final class Reports {
    private Reports() {}

    public static String migration(MigrationReport report) {
        return switch (report.phase()) {
            case QUEUED -> queued(report);
            case REFUSED ->
                Words.format(
                        "Migration %d was refused after %s in the queue. %s",
                        report.id(), Words.duration(report.queuedMillis() / 1000.0), report.detail());
            case FILLING -> begun(report, "is filling after");
            case HELD -> begun(report, "is held for diff, promote or cancel, and was ready in");
            case SWAPPING -> begun(report, "is swapping after");
            case DONE -> begun(report, "was live in");
            case ROLLING_BACK -> begun(report, "is rolling back after");
            case ROLLED_BACK -> begun(report, "was rolled back after");
        };
    }

    static String queued(MigrationReport report) {
        return report.waitingFor().stream()
                .map(blocker -> "\n  It waits for " + blocker.inWords() + ".")
                .collect(Collectors.joining("", "Migration " + report.id() + " is queued.", ""));
    }

    private static String begun(MigrationReport report, String state) {
        return Words.format(
                "Migration %d %s %.1f s%s: %s%s.%s%s%s%s",
                report.id(),
                state,
                report.elapsedMillis() / 1000.0,
                report.queuedMillis() == 0
                        ? ""
                        : " and " + Words.duration(report.queuedMillis() / 1000.0) + " in the queue",
                report.counts().inWords(),
                classes(report.tables()),
                detail(report),
                report.late() ? " Late: " + String.join(", and ", report.passedBounds()) + "." : "",
                report.refusedSteps() == 0
                        ? ""
                        : " " + report.refusedSteps() + " steps of a deposed coordinator were refused.",
                report.work().isEmpty() ? withoutWork(report) : work(report));
    }

    /** The rows that a source fills are counted as its changes. */
    private static String withoutWork(MigrationReport report) {
        return report.estimate().rowsWritten() > 0
                        && report.tables().stream().anyMatch(table -> table.changeClass() == ChangeClass.BACKFILL)
                ? ""
                : " No row was touched.";
    }

    private static String detail(MigrationReport report) {
        boolean isRemark = List.of(Phase.FILLING, Phase.HELD, Phase.DONE).contains(report.phase());
        return report.detail().isEmpty() ? "" : (isRemark ? " " : " Reason: ") + report.detail();
    }

    public static String history(List<MigrationReport> migrations) {
        return migrations.isEmpty()
                ? "No migrations yet."
                : migrations.stream().map(report -> entry(report, Words::some)).collect(Collectors.joining("\n"));
    }

    /** As in the history, with no name left out, and with its timeline. */
    public static String inFull(MigrationReport report) {
        return entry(report, names -> String.join(", ", names))
                + report.timeline()
                        .map(timeline -> "\n\n" + String.join("\n", TimelineText.lines(timeline)))
                        .orElse("");
    }

    private static String entry(MigrationReport report, Function<List<String>, String> listing) {
        var text = new StringJoiner("\n  ");
        text.add(Instant.ofEpochMilli(report.startedAtMillis()).truncatedTo(ChronoUnit.SECONDS) + "  " + report.author()
                + "  " + migration(report));
        report.message().ifPresent(message -> text.add("Message: " + message));
        report.commit().ifPresent(commit -> text.add("Commit: " + commit));
        report.tables().stream()
                .collect(Collectors.groupingBy(
                        TableChange::action, TreeMap::new, Collectors.mapping(TableChange::name, Collectors.toList())))
                .forEach((action, names) -> text.add(headingOf(action) + ": " + listing.apply(names)));
        report.undoes().forEach(text::add);
        report.timeline()
                .map(TimelineText::waits)
                .filter(waits -> !waits.isEmpty())
                .ifPresent(waits -> text.add("Waited for: " + waits));
        return text.toString();
    }

    private static String headingOf(TableChange.Action action) {
        return switch (action) {
            case CREATE -> "Created";
            case ALTER -> "Edited";
            case DROP -> "Dropped";
            case DOWNSTREAM -> "Changed by those";
        };
    }

    public static String status(Status status) {
        var text = new StringJoiner("\n");
        text.add("%s. Node %d coordinates, in term %d.".formatted(health(status), status.coordinator(), status.term()));
        text.add("Version %d has %d tables and %d views. Committed up to %d, readable up to %d."
                .formatted(
                        status.liveVersion(),
                        status.tables(),
                        status.views(),
                        status.committedPoint(),
                        status.publishedPoint()));
        status.awaiting().ifPresent(text::add);
        status.failing()
                .forEach(group -> text.add("Failed, with %s%s: %s."
                        .formatted(
                                group.error(),
                                group.row().isEmpty() ? "" : " for the row " + group.row(),
                                String.join(", ", group.views()))));
        status.writes()
                .ifPresent(writes -> writes.slowed()
                        .ifPresent(slowed -> text.add(
                                "Writers wait, as %s. The write window is %d%% full, and the next epoch waits for: %s."
                                        .formatted(
                                                slowed.explanation(),
                                                Math.round(100 * writes.windowShare()),
                                                writes.epochsWaitFor()))));
        status.largeTransaction().ifPresent(progress -> text.add("Meanwhile " + progress + "."));
        status.nodes()
                .forEach(node -> node.slow()
                        .ifPresent(resource -> text.add("The %s of node %d is slow, so other nodes do its work."
                                .formatted(resource, node.node()))));
        IdleNodes.describe(status.nodes()).ifPresent(text::add);

        status.migrations()
                .forEach(report -> text.add(migration(report) + "\n  By " + report.author()
                        + report.message().map(message -> ": " + message).orElse(".")));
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
        status.expiry().ifPresent(expiry -> {
            text.add("")
                    .add(
                            "table             retention     frontier                             expired       lag  detail");
            expiry.tables().forEach(table -> text.add(expiry(table)));
            expiry.advice().ifPresent(text::add);
        });
        if (!status.sinks().isEmpty()) {
            text.add("").add("sink              view              state           records       lag  detail");
            status.sinks()
                    .forEach(sink -> text.add(String.format(
                            Locale.ROOT,
                            "%-16s  %-16s  %-9s  %,12d  %6.1f s  %s",
                            sink.name(),
                            sink.view(),
                            Words.lower(sink.state()),
                            sink.records(),
                            sink.lagSeconds(),
                            sink.detail())));
        }
        return text.toString();
    }

    private static String health(Status status) {
        if (!status.healthy()) {
            return "Not healthy";
        }
        boolean failed =
                !status.failing().isEmpty() || status.setAside().stream().anyMatch(StatusApi.StaleViews::failed);
        return failed ? "The nodes are healthy, but some views have failed" : "Healthy";
    }

    private static String stateOf(StatusApi.NodeStatus node) {
        if (node.membershipState() == MembershipState.REMOVED) {
            return "";
        }
        return node.up() ? node.slow().map(_ -> "slow").orElse("up") : "down";
    }

    private static String expiry(ExpiryApi.TableReport table) {
        return String.format(
                        Locale.ROOT,
                        "%-16s  %-12s  %-29s  %,13d  %6.1f s  %s",
                        table.table(),
                        table.period(),
                        table.frontier().orElse("none yet"),
                        table.expiredRows(),
                        table.lagSeconds(),
                        table.obstacle().orElse(""))
                .stripTrailing();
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

    /** Such as " (1 metadata, 2 backfill)". What is dropped is not counted, as it is neither kept nor built. */
    private static String classes(List<TableChange> tables) {
        String classes = tables.stream()
                .filter(table -> table.action() != TableChange.Action.DROP)
                .collect(Collectors.groupingBy(TableChange::changeClass, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> entry.getValue() + " " + Words.lower(entry.getKey()))
                .collect(Collectors.joining(", "));
        return classes.isEmpty() ? "" : " (" + classes + ")";
    }

    private static String work(MigrationReport report) {
        Estimate estimate = report.estimate();
        long redone = report.work().stream().mapToLong(TableWork::rowsRedone).sum();
        return Words.format(
                "\n  %,d rows read%s, %,d written, %s of disk. Estimated: %.1f s, %,d read, %,d written, up to %s.",
                report.work().stream().mapToLong(TableWork::rowsRead).sum(),
                redone == 0 ? "" : Words.format(" (%,d of them again, after a failover)", redone),
                report.work().stream().mapToLong(TableWork::rowsWritten).sum(),
                Units.size(report.diskBytes()),
                estimate.seconds(),
                estimate.rowsRead(),
                estimate.rowsWritten(),
                Units.size(estimate.diskBytes()));
    }
}
