package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import dev.shunt.codec.Codec;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Times a warm planner. It is not part of the usual tests: run it with {@code mvn test -Dtest=PlannerBenchmark}. */
class PlannerBenchmark {
    private static final Pattern WORD = Pattern.compile("\\w+");

    @Test
    void planLarkspurAndManyCopiesOfIt() throws IOException {
        Workload larkspur = Workload.read(Path.of("examples/larkspur"), 0, 1);
        for (int copies : List.of(1, 1, 21)) {
            var planner = new Planner();
            List<SourceFile> others = copiesOf(larkspur.graph(), copies - 1);
            Plan plan = planner.plan(GraphVersion.EMPTY, together(larkspur.graph(), others), PlannerRig.USUAL, 1);
            var millis = new ArrayList<Long>();
            for (Workload.Change change : larkspur.changes()) {
                long start = System.nanoTime();
                plan = planner.plan(
                        plan.next(), together(change.graph(), others), PlannerRig.USUAL, plan.nextFreeNumber());
                millis.add((System.nanoTime() - start) / 1_000_000);
            }
            System.out.printf(
                    "%d views, %d bytes a version; ms for each change: %s%n",
                    plan.next().views().size(), Codec.encode(plan.next()).length, millis);
        }
    }

    /** Each has its own tables, so that none shares state with another. */
    private static List<SourceFile> copiesOf(List<SourceFile> graph, int count) {
        Set<String> names =
                graph.stream().map(file -> file.path().replace(".sql", "")).collect(Collectors.toSet());
        var files = new ArrayList<SourceFile>();
        for (int copy = 0; copy < count; copy++) {
            String suffix = "_" + copy;
            for (SourceFile file : graph) {
                String text = WORD.matcher(file.text())
                        .replaceAll(word -> names.contains(word.group()) ? word.group() + suffix : word.group());
                files.add(new SourceFile(file.path() + suffix, text));
            }
        }
        return files;
    }

    private static List<SourceFile> together(List<SourceFile> first, List<SourceFile> second) {
        var files = new ArrayList<>(first);
        files.addAll(second);
        return files;
    }
}
