package dev.shunt.cli.change;

import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.Unreachable;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/** Keeps a command that is run again from taking whichever migration has come next. */
final class OwnMigration {
    private OwnMigration() {}

    /** Acts on the caller's only one. A queued one counts, as it would be the only one in a second run. */
    static int among(List<MigrationReport> unfinished, String command, ClusterOptions cluster, LongToIntFunction act) {
        List<MigrationReport> own = unfinished.stream()
                .filter(report -> cluster.isMe(report.author()))
                .toList();
        return own.size() == 1
                ? act.applyAsInt(own.getFirst().id())
                : cluster.fail(new Problem(
                        Problem.Kind.REFUSED,
                        "Nothing was changed. Say which to %s, as in shunt %<s %d:\n%s"
                                .formatted(command, unfinished.getLast().id(), Reports.history(unfinished))));
    }

    /** If the outcome is unknown, says how to ask for this very one again. */
    static <T> T named(String command, long migration, Supplier<T> request) {
        try {
            return request.get();
        } catch (Unreachable failure) {
            throw new Unreachable(
                    "%s%nTo try again, run shunt %s %d.".formatted(failure.getMessage(), command, migration));
        }
    }
}
