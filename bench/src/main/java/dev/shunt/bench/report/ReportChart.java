package dev.shunt.bench.report;

import dev.shunt.bench.report.Report.Times;
import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Each system's time for each change, as dots in SVG. The times span four powers of ten, so the scale is logarithmic. */
public final class ReportChart {
    private static final List<String> COLOURS = List.of("#0b62d6", "#777777", "#d98a00");
    private static final int WIDTH = 760;
    private static final int MARGIN = 16;
    private static final int PLOT_LEFT = 250;
    private static final int PLOT_RIGHT = WIDTH - 36;
    private static final int PLOT_TOP = 88;
    private static final int ROW_HEIGHT = 21;
    private static final int LEGEND_STEP = 240;
    private static final double SHORTEST_SECONDS = 0.01;

    private final Report report;
    private final StringBuilder svg = new StringBuilder();
    private final int lowestPower;
    private final int highestPower;
    private final int plotBottom;

    private ReportChart(Report report) {
        this.report = report;
        DoubleSummaryStatistics powers = report.times().stream()
                .flatMap(times -> Stream.concat(times.seconds().stream(), Stream.of(times.total())))
                .mapToDouble(ReportChart::power)
                .summaryStatistics();
        lowestPower = (int) Math.floor(powers.getMin());
        highestPower = (int) Math.floor(powers.getMax()) + 1;
        plotBottom = PLOT_TOP + (report.changes().size() + 1) * ROW_HEIGHT;
    }

    public static String of(Report report) {
        return new ReportChart(report).draw();
    }

    private String draw() {
        int height = plotBottom + 2 * MARGIN;
        svg.append(String.format(Locale.ROOT, """
                <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
                <rect width="%1$d" height="%2$d" fill="white"/>
                """, WIDTH, height));
        heading();
        for (int power = lowestPower; power <= highestPower; power++) {
            int x = x(Math.pow(10, power));
            line(x, PLOT_TOP, x, plotBottom);
            text(
                    x,
                    plotBottom + MARGIN,
                    "text-anchor=\"middle\"",
                    BigDecimal.ONE.scaleByPowerOfTen(power).toPlainString() + " s");
        }
        for (int i = 0; i < report.changes().size(); i++) {
            int change = i;
            row(
                    i,
                    report.changes().get(i),
                    "",
                    report.times().stream()
                            .map(times -> times.seconds().get(change))
                            .toList());
        }
        row(
                report.changes().size(),
                "Total",
                "font-weight=\"bold\"",
                report.times().stream().map(Times::total).toList());
        return svg.append("</svg>\n").toString();
    }

    private void heading() {
        Report.Setup setup = report.setup();
        text(
                MARGIN,
                26,
                "font-size=\"15\" font-weight=\"bold\"",
                String.format(
                        Locale.ROOT, "Time to live for each change: %s, %,d rows", setup.workload(), setup.rows()));
        text(
                MARGIN,
                45,
                "fill=\"#555555\"",
                String.format(
                        Locale.ROOT,
                        "Shunt on %d nodes, taking %,.0f changes/s.%s Logarithmic scale.",
                        setup.nodes(),
                        report.changing().changesPerSecond(),
                        report.times().size() > 1 ? " The others recompute, with no ingest." : ""));
        for (int system = 0; system < report.times().size(); system++) {
            Times times = report.times().get(system);
            int x = MARGIN + system * LEGEND_STEP;
            dot(x + 5, 66, system);
            text(x + MARGIN, 70, "", String.format(Locale.ROOT, "%s: %.1f s in all", times.system(), times.total()));
        }
    }

    private void row(int number, String label, String style, List<Double> seconds) {
        int y = PLOT_TOP + number * ROW_HEIGHT + ROW_HEIGHT / 2;
        text(MARGIN, y + 4, style, label);
        line(PLOT_LEFT, y, PLOT_RIGHT, y);
        // Backwards, so that Shunt's dot is never hidden.
        for (int system = seconds.size() - 1; system >= 0; system--) {
            dot(x(seconds.get(system)), y, system);
        }
    }

    private int x(double seconds) {
        return PLOT_LEFT
                + (int) Math.round(
                        (PLOT_RIGHT - PLOT_LEFT) * (power(seconds) - lowestPower) / (highestPower - lowestPower));
    }

    private static double power(double seconds) {
        return Math.log10(Math.max(SHORTEST_SECONDS, seconds));
    }

    private void dot(int x, int y, int system) {
        svg.append(String.format(
                Locale.ROOT, "<circle cx=\"%d\" cy=\"%d\" r=\"5\" fill=\"%s\"/>%n", x, y, COLOURS.get(system)));
    }

    private void line(int fromX, int fromY, int toX, int toY) {
        svg.append(
                String.format(Locale.ROOT, "<path d=\"M%d %dL%d %d\" stroke=\"#e2e2e2\"/>%n", fromX, fromY, toX, toY));
    }

    private void text(int x, int y, String style, String words) {
        String escaped = words.replace("&", "&amp;").replace("<", "&lt;");
        svg.append(String.format(Locale.ROOT, "<text x=\"%d\" y=\"%d\" %s>%s</text>%n", x, y, style, escaped));
    }
}
