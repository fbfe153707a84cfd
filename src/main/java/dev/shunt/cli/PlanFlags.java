package dev.shunt.cli;

import dev.shunt.admin.PlanOptions;
import dev.shunt.admin.Protocol;
import dev.shunt.algebra.SourceFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The flags that say what a plan may do. */
final class PlanFlags {
    private static final Pattern DURATION = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h)");
    private static final Map<String, Long> MILLIS_BY_UNIT = Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L);

    @Option(
            names = "--window",
            paramLabel = "DURATION",
            description = "Refuse a change that would take longer, such as 90s or 10m.")
    private Optional<String> window = Optional.empty();

    @Option(names = "--allow-rebuild", description = "Affected views may go stale meanwhile.")
    private boolean allowRebuild;

    @Option(names = "--allow-data-loss", description = "Base tables and their columns may be dropped.")
    private boolean allowDataLoss;

    @Option(names = "--full-refresh", description = "Recompute every edited view and all below it, keeping nothing.")
    private boolean fullRefresh;

    Protocol.PlanRequest request(List<SourceFile> sources) {
        return new Protocol.PlanRequest(
                sources, new PlanOptions(fullRefresh, allowRebuild, allowDataLoss, window.map(PlanFlags::millis)));
    }

    private static long millis(String duration) {
        Matcher parts = DURATION.matcher(duration);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "--window takes a number and ms, s, m or h, such as 90s, and not " + duration);
        }
        return (long) (Double.parseDouble(parts.group(1)) * MILLIS_BY_UNIT.get(parts.group(2)));
    }
}
