package dev.shunt.cli.show;

import dev.shunt.admin.Protocol.Explanation;
import dev.shunt.admin.TableChange.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A plan for a terminal: the edits in full, then the views that they reach, and the summary last, where the eye rests. */
public final class PlanText {
    private final PlanDigest digest;
    private final Palette palette;
    private final int mostItems;
    private final List<String> lines = new ArrayList<>();

    private PlanText(Explanation plan, Palette palette, int mostItems) {
        this.digest = new PlanDigest(plan);
        this.palette = palette;
        this.mostItems = mostItems;
    }

    public static String of(Explanation plan, Palette palette) {
        return of(plan, palette, Integer.MAX_VALUE);
    }

    /** Shows at most so many edits, and as many of the views below. */
    public static String of(Explanation plan, Palette palette, int mostItems) {
        return new PlanText(plan, palette, mostItems).text();
    }

    private String text() {
        if (digest.isEmpty()) {
            return "No changes.";
        }
        section(digest.edited(), this::edit);
        if (!digest.indirect().isEmpty()) {
            lines.add("Affected indirectly:");
            int width = widthOf(digest.indirect());
            section(digest.indirect(), item -> follower(item, width));
        }
        lines.add(palette.bold("Plan: " + digest.summary()));
        lines.addAll(digest.bounds());
        return String.join("\n", lines);
    }

    private void section(List<PlanItem> items, Consumer<PlanItem> show) {
        items.stream().limit(mostItems).forEach(show);
        if (items.size() > mostItems) {
            lines.add("  and " + (items.size() - mostItems) + " more");
        }
        endParagraph();
    }

    private void edit(PlanItem item) {
        if (!digest.showsSqlOf(item)) {
            lines.add(heading(item, widthOf(digest.edited())) + "  "
                    + item.cost().or(item::reason).orElseThrow());
            return;
        }
        endParagraph();
        lines.add(heading(item, item.name().length()).stripTrailing());
        item.diff().stream().skip(1).forEach(line -> lines.add("    " + diffLine(line)));
        detail("result", item.outcome());
        detail("through", item.through());
        detail("how", item.reason());
        detail("not cheaper", item.obstacle());
        detail("reads", item.readsFrom());
        detail("cost", item.cost());
        endParagraph();
    }

    private void follower(PlanItem item, int width) {
        Optional<String> through = item.through().map(path -> "through " + path);
        lines.add(heading(item, width) + "  "
                + through.or(item::reason).or(item::outcome).orElseThrow());
        if (item.obstacle().isPresent()) {
            detail("how", item.reason().filter(_ -> through.isPresent()));
            detail("cost", item.cost());
        }
    }

    private String heading(PlanItem item, int width) {
        String name =
                item.sign() + " " + item.name() + " ".repeat(width - item.name().length());
        String changeClass = Words.format("%-8s", item.changeClass());
        return (item.action() == Action.DROP ? palette.red(name) : palette.bold(name)) + "  "
                + item.change()
                        .map(change -> palette.of(change.changeClass(), changeClass))
                        .orElse(changeClass);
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

    private static int widthOf(List<PlanItem> items) {
        return items.stream().mapToInt(item -> item.name().length()).max().orElseThrow();
    }
}
