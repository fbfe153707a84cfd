package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Versions of a graph, each planned from the one before. It is written as a {@link Scenario} without plans. Its title may say
 * {@code , retaining} to keep each version's state through the next, and end in {@code , on indexes}.
 */
public record EditChain(String title, List<List<SourceFile>> versions) {
    private static final Path WITNESSES = Scenario.FOLDER.resolve("witnesses");

    /** Each of these gives wrong rows if some condition of the planner is forced. */
    public static List<EditChain> witnesses() throws IOException {
        var chains = new ArrayList<EditChain>();
        try (Stream<Path> files = Files.list(WITNESSES)) {
            for (Path file : files.sorted().toList()) {
                for (String text : Stream.of(Files.readString(file).split("(?m)^== "))
                        .skip(1)
                        .toList()) {
                    chains.add(parse(text));
                }
            }
        }
        return chains;
    }

    /** The golden plans, and the laws of the normal form. */
    public static List<EditChain> ofOtherTests() throws IOException {
        return Stream.concat(
                        Scenario.all().stream()
                                .map(scenario -> new EditChain(
                                        scenario.toString(),
                                        Stream.concat(
                                                        Stream.of(scenario.live()),
                                                        scenario.edits().stream()
                                                                .map(Scenario.Edit::graph))
                                                .toList())),
                        PremisesTest.cases().stream()
                                .map(law -> new EditChain("premises.laws: " + law, List.of(law.graph()))))
                .toList();
    }

    /** The first line is the title. */
    public static EditChain parse(String text) throws IOException {
        int endOfTitle = text.indexOf('\n');
        var versions = new ArrayList<List<SourceFile>>();
        var statements = new StringBuilder();
        for (String section : text.substring(endOfTitle).split("(?m)^-- edit\n", -1)) {
            versions.add(Scenario.graph(statements.append(section).toString()));
        }
        return new EditChain(text.substring(0, endOfTitle), versions);
    }

    public Planner newPlanner() {
        return Scenario.plannerFor(title);
    }

    /** The first starts from nothing. */
    public List<Plan> plansBy(Planner planner) {
        var plans = new ArrayList<Plan>(
                List.of(planner.plan(GraphVersion.EMPTY, versions.getFirst(), PlannerRig.USUAL, 1)));
        for (List<SourceFile> version : versions.subList(1, versions.size())) {
            plans.add(planner.plan(
                    plans.getLast().next(),
                    version,
                    title.contains(", retaining") ? PlannerRig.RETAINING : PlannerRig.USUAL,
                    plans.getLast().nextFreeNumber()));
        }
        return plans;
    }

    @Override
    public String toString() {
        return title;
    }
}
