package dev.shunt.cli.show;

import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.change.TableChange.Action;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A plan for a terminal: the edits in full, then the views that they reach, and the summary last, where the eye rests. */
public final class PlanText {
    private static final int LINES_OF_ABRIDGED_DIFF = 12;

    private final PlanDigest digest;
    private final Palette palette;
    private final int mostDiffLines;
    private final List<String> lines = new ArrayList<>();

    private PlanText(Explanation plan, Palette palette, int mostDiffLines) {
        this.digest = new PlanDigest(plan);
        this.palette = palette;
        this.mostDiffLines = mostDiffLines;
    }

    public static String of(Explanation plan, Palette palette) {
        return new PlanText(plan, palette, Integer.MAX_VALUE).text();
    }

    /** With only the start of a long diff. */
    public static String abridged(Explanation plan, Palette palette) {
        return new PlanText(plan, palette, LINES_OF_ABRIDGED_DIFF).text();
    }

    private String text() {
        if (digest.isEmpty()) {
            lines.add("No changes.");
            lines.addAll(digest.notices());
            return String.join("\n", lines);
        }
        int nameWidth = widthOf(digest.edited(), PlanItem::name);
        digest.edited().forEach(item -> edit(item, nameWidth));
        endParagraph();
        followers(digest.indirect());
        lines.add(palette.bold("Plan: " + digest.summary()));
        lines.addAll(digest.bounds());
        lines.addAll(digest.notices());
        return String.join("\n", lines);
    }

    private void edit(PlanItem item, int nameWidth) {
        if (!digest.showsSqlOf(item)) {
            lines.add(name(item, nameWidth) + "  " + changeClass(item) + "  "
                    + item.cost().orElse(item.reason()));
            return;
        }
        endParagraph();
        lines.add(name(item, 0) + "  " + changeClass(item));
        item.diff().stream().skip(1).limit(mostDiffLines).forEach(line -> lines.add("    " + diffLine(line)));
        if (item.diff().size() - 1 > mostDiffLines) {
            lines.add(palette.faint("      ... and " + (item.diff().size() - 1 - mostDiffLines) + " more lines"));
        }
        detail("result", item.outcome());
        detail("through", item.through());
        detail("how", Optional.of(item.reason()));
        detail("not cheaper", item.obstacle());
        detail("reads", item.readsFrom());
        detail("cost", item.cost());
        endParagraph();
    }

    /** Dozens of views may follow for one reason, so that is said once for them all. */
    private void followers(List<PlanItem> items) {
        if (items.isEmpty()) {
            return;
        }
        int names = widthOf(items, PlanItem::name);
        int costs = widthOf(items, PlanItem::briefCost);
        var groups = new LinkedHashMap<String, List<String>>();
        for (PlanItem item : items) {
            String cost = costs == 0 ? "" : padded(item.briefCost(), costs + 2);
            groups.computeIfAbsent(changeClass(item) + ": " + item.reason(), _ -> new ArrayList<>())
                    .add(("    " + name(item, names) + "  " + cost
                                    + item.through()
                                            .map(path -> "through " + path)
                                            .orElse(""))
                            .stripTrailing());
        }
        lines.add("Affected indirectly:");
        groups.forEach((heading, members) -> {
            lines.add("  " + heading);
            lines.addAll(members);
        });
        endParagraph();
    }

    private String name(PlanItem item, int width) {
        String name = item.sign() + " " + padded(item.name(), width);
        return item.action() == Action.DROP ? palette.red(name) : palette.bold(name);
    }

    private String changeClass(PlanItem item) {
        return item.action() == Action.DROP
                ? palette.red(item.changeClass())
                : palette.of(item.change().changeClass(), item.changeClass());
    }

    private String diffLine(String line) {
        String spaced = line.charAt(0) + " " + line.substring(1);
        return switch (line.charAt(0)) {
            case '+' -> palette.green(spaced);
            case '-' -> palette.red(spaced);
            case '@' -> palette.faint("  ...");
            default -> palette.faint(spaced);
        };
    }

    private void detail(String label, Optional<String> text) {
        text.ifPresent(words -> lines.add("    " + palette.faint(Words.format("%-13s", label + ":")) + words));
    }

    private void endParagraph() {
        if (!lines.isEmpty() && !lines.getLast().isEmpty()) {
            lines.add("");
        }
    }

    private static String padded(String text, int width) {
        return text + " ".repeat(Math.max(0, width - text.length()));
    }

    private static int widthOf(List<PlanItem> items, Function<PlanItem, String> text) {
        return items.stream().map(text).mapToInt(String::length).max().orElseThrow();
    }
}
