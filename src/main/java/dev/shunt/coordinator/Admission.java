package dev.shunt.coordinator;

import dev.shunt.admin.Protocol;
import dev.shunt.admin.Protocol.MigrationReport;
import dev.shunt.admin.Protocol.PlanReply;
import dev.shunt.admin.Protocol.PlanRequest;
import dev.shunt.admin.Protocol.Problem;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Whether a requested change may start. */
sealed interface Admission {
    double SWAP_SECONDS = 0.3;
    double FIRST_GUESS_SECONDS_PER_TABLE = 0.1;

    record Admitted(Plan plan, double estimatedSeconds) implements Admission {}

    record Refused(Problem problem) implements Admission {}

    static Admission judge(Planner planner, Journal journal, PlanRequest request) {
        try {
            Plan plan = planner.plan(journal.live(), request.sources(), request.options(), journal.firstFreeNumber());
            double seconds = estimateSeconds(plan, journal);
            Optional<Long> window = request.options().windowMillis().filter(millis -> millis < 1000 * seconds);
            if (window.isPresent() && !plan.tables().isEmpty()) {
                return new Refused(new Problem(
                        Problem.Kind.REFUSED,
                        String.format(
                                Locale.ROOT,
                                "The change would take about %.1f s, and the window is %.1f s. Nothing was changed. Allow a longer window.",
                                seconds,
                                window.get() / 1000.0)));
            }
            return new Admitted(plan, seconds);
        } catch (SqlException badInput) {
            return new Refused(new Problem(Problem.Kind.BAD_INPUT, badInput.getMessage()));
        } catch (Refusal refusal) {
            return new Refused(new Problem(Problem.Kind.REFUSED, refusal.getMessage()));
        }
    }

    default PlanReply reply(GraphVersion live) {
        return switch (this) {
            case Refused(Problem problem) -> new PlanReply(Optional.of(problem), live.number(), List.of(), 0, 0);
            case Admitted(Plan plan, double seconds) -> {
                long touched = plan.tables().stream()
                        .filter(table -> live.catalog().relations().containsKey(table.name()))
                        .count();
                yield new PlanReply(
                        Optional.empty(),
                        live.number(),
                        plan.tables(),
                        live.catalog().relations().size() - (int) touched,
                        seconds);
            }
        };
    }

    /** Rough: it knows how long a table took in this cluster's past migrations, but not how large this plan's are. */
    private static double estimateSeconds(Plan plan, Journal journal) {
        List<MigrationReport> past = journal.history().stream()
                .map(Journal.Ended::report)
                .filter(report ->
                        report.phase() == Protocol.Phase.DONE && !report.work().isEmpty())
                .toList();
        double secondsPerTable = past.stream()
                .mapToDouble(report ->
                        report.elapsedMillis() / 1000.0 / report.work().size())
                .average()
                .orElse(FIRST_GUESS_SECONDS_PER_TABLE);
        return plan.tables().isEmpty()
                ? 0
                : SWAP_SECONDS + secondsPerTable * plan.work().size();
    }
}
