package dev.shunt.planner.mutation;

import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Edit;
import dev.shunt.differential.model.RuleEdit;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.TableEdit;
import dev.shunt.planner.EditChain;
import java.util.ArrayList;
import java.util.List;

/** Draws the text of an {@link EditChain} from the edit fuzzer's model. It is short, so that it can be kept, and may be invalid. */
final class RandomChains {
    private static final int LONGEST = 1_500;

    private RandomChains() {}

    static String draw(int seed) {
        var dice = new Dice(seed);
        String title =
                "seed " + seed + (dice.percent(30) ? ", retaining" : "") + (dice.percent(30) ? ", on indexes" : "");
        while (true) {
            String text = text(versions(dice));
            if (text.length() <= LONGEST) {
                return title + "\n" + text;
            }
        }
    }

    private static List<Schema> versions(Dice dice) {
        Schema schema = Schema.drawTables(dice);
        for (int views = dice.between(1, 3); views > 0; views--) {
            schema = schema.withRandomView(dice);
        }
        var versions = new ArrayList<>(List.of(
                dice.percent(20) ? RuleEdit.COPY_VIEW.apply(dice, schema).orElseThrow() : schema));
        List<Edit> edits =
                Edit.all().stream().filter(edit -> !(edit instanceof TableEdit)).toList();
        for (int links = dice.oneOf(1, 1, 2); links > 0; links--) {
            Schema next = versions.getLast();
            for (int wanted = dice.between(1, 3); wanted > 0; ) {
                var edited = dice.pick(edits)
                        .apply(dice, next)
                        .filter(graph -> !graph.views().isEmpty());
                if (edited.isPresent()) {
                    next = edited.get();
                    wanted--;
                }
            }
            versions.add(next);
        }
        return versions;
    }

    private static String text(List<Schema> versions) {
        var lines = new ArrayList<String>();
        var before = new Schema(versions.getFirst().tables(), List.of());
        for (Schema version : versions) {
            List<String> known = before.statements();
            before.names().stream()
                    .filter(name -> !version.names().contains(name))
                    .forEach(name -> lines.add("DROP " + name + ";"));
            version.statements().stream()
                    .filter(statement -> !known.contains(statement))
                    .forEach(statement -> lines.add(
                            statement.replaceFirst("^CREATE[ A-Z]* VIEW ", "").replaceAll("\\s+", " ")));
            lines.add("-- edit");
            before = version;
        }
        lines.removeLast();
        String views = String.join("\n", lines);
        before.tables().stream()
                .filter(table -> views.contains(table.name()))
                .forEach(table -> lines.addFirst(table.sql()));
        return String.join("\n", lines) + "\n";
    }
}
