package dev.shunt.change;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link Timeline} as text for a terminal. */
public final class TimelineText {
    private TimelineText() {}

    /** Such as "planning 0.21 s, backfill 3.40 s". */
    public static String waits(Timeline timeline) {
        return timeline.waits().stream()
                .map(wait -> format("%s %.2f s", name(wait.kind()), wait.millis() / 1000.0))
                .collect(Collectors.joining(", "));
    }

    /** A heading, and a line for each span. */
    public static List<String> lines(Timeline timeline) {
        return Stream.concat(
                        Stream.of(format("%8s%9s", "from, s", "for, s")),
                        timeline.spans().stream()
                                .map(span -> format(
                                        "%8.2f%9.2f  %s%s",
                                        (span.startedAtMillis()
                                                        - timeline.spans()
                                                                .getFirst()
                                                                .startedAtMillis())
                                                / 1000.0,
                                        span.millis() / 1000.0,
                                        name(span.kind()),
                                        span.stage().map(TimelineText::inWords).orElse(""))))
                .toList();
    }

    public static String name(Timeline.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    private static String inWords(Timeline.Stage stage) {
        return format(
                " of %d %s%s: %s%.2f core-s%s",
                stage.backfills(),
                stage.backfills() == 1 ? "store" : "stores",
                stage.views().isEmpty() ? "" : " (" + String.join(", ", stage.views()) + ")",
                stage.rowsRead() == 0 ? "" : format("%,d rows, ", stage.rowsRead()),
                stage.coreMillis() / 1000.0,
                stage.slowestNode()
                        .map(node -> format(
                                "; node %d was busy for %.2f s, the mean for %.2f",
                                node, stage.slowestMillis() / 1000.0, stage.meanMillis() / 1000.0))
                        .orElse(""));
    }

    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
