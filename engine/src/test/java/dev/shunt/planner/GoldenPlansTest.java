package dev.shunt.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.planner.wiring.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each rule's golden plans, with those in which it must decline. To fill in the plan of a new case, leave it empty and
 * run with {@code -Dgolden.write=true}; then review it.
 */
class GoldenPlansTest {
    /** Only a golden file notices a plan that is still right, but builds more than it used to. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void planIsAsReviewed(Scenario scenario) throws IOException {
        Planner planner = scenario.planner();
        Plan plan = planner.plan(GraphVersion.EMPTY, scenario.live(), PlannerRig.USUAL, 1);
        for (Scenario.Edit edit : scenario.edits()) {
            plan = planner.plan(plan.next(), edit.graph(), PlannerRig.USUAL, plan.nextFreeNumber());
            Dataflow fresh = planner.plan(GraphVersion.EMPTY, edit.graph(), PlannerRig.USUAL, 1)
                    .next()
                    .dataflow();
            String text = explain(plan, fresh);
            // Saves writing a plan by hand; there is no gain to measure. Off, so that no plan is accepted unread. Turn
            // it on for a new or emptied scenario. No journal entry or page in docs/ covers it.
            if (edit.plan().isEmpty() && Boolean.getBoolean("golden.write")) {
                write(scenario, text);
            } else {
                assertThat(text).as(scenario.title()).isEqualTo(edit.plan());
            }
        }
    }

    private static String explain(Plan plan, Dataflow fresh) {
        int leftOver = parts(plan.next().dataflow()) - parts(fresh);
        return plan.tables().stream().map(GoldenPlansTest::line).collect(joining("\n"))
                + (leftOver == 0 ? "" : "\n%+d stores or accumulators against a fresh start".formatted(leftOver));
    }

    private static String line(TableChange table) {
        return "%s %s: %s%s, as %s"
                        .formatted(
                                table.action().name().toLowerCase(Locale.ROOT),
                                table.name(),
                                table.changeClass().name().toLowerCase(Locale.ROOT),
                                table.readsFrom().isEmpty() ? "" : " from " + String.join(" and ", table.readsFrom()),
                                table.reason())
                + (table.changeClass() == ChangeClass.GREEN ? "\n  for " + table.obstacle() : "");
    }

    private static int parts(Dataflow dataflow) {
        return dataflow.stores().stream()
                .mapToInt(store -> Part.of(store).size())
                .sum();
    }

    private static void write(Scenario scenario, String plan) throws IOException {
        String text = Files.readString(scenario.file());
        int start = text.indexOf("== " + scenario.title() + "\n");
        String rest = text.substring(start).replaceFirst("-- plan\n(?=\n|-- edit|$)", "-- plan\n" + plan + "\n");
        Files.writeString(scenario.file(), text.substring(0, start) + rest);
    }
}
