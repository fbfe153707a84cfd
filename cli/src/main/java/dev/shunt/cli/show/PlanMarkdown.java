package dev.shunt.cli.show;

import dev.shunt.admin.MigrationApi.Explanation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A plan as a comment on a pull request: the summary first, and the views below folded away. */
public final class PlanMarkdown {
    /** Invisible when rendered. A bot finds its earlier comment by it. */
    private static final String HEADING = "<!-- shunt plan -->\n### Shunt plan";

    private PlanMarkdown() {}

    public static String of(Explanation plan) {
        var digest = new PlanDigest(plan);
        if (digest.isEmpty()) {
            return HEADING + "\n\nNo changes.";
        }
        var blocks = new ArrayList<>(List.of(HEADING, "**" + digest.summary() + "**"));
        if (!digest.bounds().isEmpty()) {
            blocks.add(String.join(" ", digest.bounds()));
        }
        digest.notices().forEach(notice -> blocks.add("> " + cell(Optional.of(notice), Optional.empty())));
        blocks.add(table("Edited", digest.edited()));
        digest.edited().stream().filter(digest::showsSqlOf).forEach(item -> blocks.add(diff(item)));
        if (!digest.indirect().isEmpty()) {
            blocks.add("<details><summary>%d affected indirectly</summary>\n\n%s\n\n</details>"
                    .formatted(digest.indirect().size(), table("View", digest.indirect())));
        }
        return String.join("\n\n", blocks);
    }

    /** A plan that was not made must say so in the same place, or the earlier comment would stand. */
    public static String ofProblem(String message) {
        return HEADING + "\n\n**There is no plan.**\n\n" + fenced("text", message);
    }

    private static String table(String title, List<PlanItem> items) {
        return items.stream()
                .map(PlanMarkdown::row)
                .collect(Collectors.joining(
                        "\n", "| " + title + " | Class | Result | How | Cost |\n|---|---|---|---|---|\n", ""));
    }

    private static String row(PlanItem item) {
        Optional<String> through = item.through().map(path -> "through " + path);
        Optional<String> obstacle = item.obstacle().map(why -> "not cheaper: " + why);
        return Stream.of(
                        "`" + item.sign() + " " + item.name().replace("|", "\\|") + "`",
                        item.changeClass(),
                        cell(item.outcome(), through),
                        cell(Optional.of(item.reason()), obstacle),
                        item.cost().orElse(""))
                .collect(Collectors.joining(" | ", "| ", " |"));
    }

    private static String cell(Optional<String> first, Optional<String> second) {
        return Stream.concat(first.stream(), second.stream())
                .map(text -> text.replaceAll("[|*<`\\\\]|\\b_|_\\b", "\\\\$0"))
                .collect(Collectors.joining("<br>"));
    }

    private static String diff(PlanItem item) {
        return "`" + item.name() + "`\n" + fenced("diff", String.join("\n", item.diff()));
    }

    private static String fenced(String language, String text) {
        var fence = new StringBuilder("```");
        while (text.contains(fence)) {
            fence.append('`');
        }
        return fence + language + "\n" + text + "\n" + fence;
    }
}
