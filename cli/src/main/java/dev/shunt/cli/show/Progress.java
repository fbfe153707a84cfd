package dev.shunt.cli.show;

import dev.shunt.change.Blocker;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.show.Headway.Share;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Follows a migration with bars that are drawn over, on a terminal, or else with a plain line now and then. */
public final class Progress implements Consumer<MigrationReport>, AutoCloseable {
    /** A change that is over by then pays nothing for being shown. */
    private static final long QUIET_MILLIS = 400;

    private static final long MILLIS_BETWEEN_LINES = 2_000;
    private static final int MOST_BARS = 6;
    private static final int BAR_WIDTH = 20;

    /** Long lines are cut off, as one that wrapped could not be found again to erase it. */
    private static final String NO_WRAPPING = "\033[?7l";

    private static final String WRAPPING = "\033[?7h";

    private final PrintStream out;
    private final boolean mayDraw;
    private Optional<Headway> headway = Optional.empty();
    private long lastLineAtMillis;
    private final Set<Long> blockersNamed = new HashSet<>();
    private int linesDrawn;
    private boolean closed;

    /** It draws only if {@code out} is standard output, and that is a terminal. */
    public Progress(PrintStream out) {
        this.out = out;
        this.mayDraw = out.equals(System.out) && !"dumb".equals(System.getenv("TERM"));
    }

    @Override
    @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
    public synchronized void accept(MigrationReport report) {
        if (!closed && report.phase() == Phase.QUEUED) {
            sayWhomItWaitsFor(report);
            return;
        }
        if (closed || report.elapsedMillis() < QUIET_MILLIS) {
            return;
        }
        Headway now = headway.map(earlier -> earlier.then(report)).orElseGet(() -> Headway.of(report));
        headway = Optional.of(now);
        if (mayDraw && System.console() != null) {
            draw(bars(now, Palette.ofTerminal()));
        } else if (report.elapsedMillis() - lastLineAtMillis >= MILLIS_BETWEEN_LINES) {
            lastLineAtMillis = report.elapsedMillis();
            out.println(line(now));
        }
    }

    /** Takes the bars away, and shows nothing more. */
    @Override
    public synchronized void close() {
        closed = true;
        if (linesDrawn > 0) {
            draw(List.of());
        }
    }

    static String line(Headway now) {
        Share whole = now.whole();
        return Words.format(
                "%s after %s: %.0f%%, %s; %s.",
                whole.name(),
                Words.duration(now.report().elapsedMillis() / 1000.0),
                100 * whole.done(),
                whole.inWords(),
                now.outlook());
    }

    static List<String> bars(Headway now, Palette palette) {
        var shares = new ArrayList<>(List.of(now.whole()));
        List<Share> views = now.views();
        views.stream()
                .limit(MOST_BARS)
                .forEach(view -> shares.add(new Share("  " + view.name(), view.rows(), view.expected())));
        int width =
                shares.stream().mapToInt(share -> share.name().length()).max().orElseThrow();
        var lines = new ArrayList<String>();
        for (Share share : shares) {
            int full = (int) Math.round(share.done() * BAR_WIDTH);
            lines.add(Words.format(
                    "%-" + width + "s  [%s%s] %3.0f%%  %s",
                    share.name(),
                    palette.green("#".repeat(full)),
                    palette.faint("-".repeat(BAR_WIDTH - full)),
                    100 * share.done(),
                    share.inWords()));
        }
        if (views.size() > MOST_BARS) {
            lines.add("  and " + (views.size() - MOST_BARS) + " more");
        }
        lines.add(Words.duration(now.report().elapsedMillis() / 1000.0) + " so far; " + now.outlook());
        lines.add(palette.faint("Ctrl-C stops the watching, and not the migration."));
        return lines;
    }

    private void sayWhomItWaitsFor(MigrationReport report) {
        if (blockersNamed.addAll(
                report.waitingFor().stream().map(Blocker::migration).toList())) {
            out.println(Reports.queued(report));
        }
    }

    private void draw(List<String> lines) {
        var text = new StringBuilder(linesDrawn == 0 ? "" : "\r\033[" + linesDrawn + "A\033[J").append(NO_WRAPPING);
        lines.forEach(line -> text.append(line).append('\n'));
        out.print(text.append(WRAPPING));
        out.flush();
        linesDrawn = lines.size();
    }
}
