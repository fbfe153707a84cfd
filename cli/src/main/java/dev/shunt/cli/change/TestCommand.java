package dev.shunt.cli.change;

import dev.shunt.admin.Json;
import dev.shunt.algebra.SourceFile;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.show.ErrorText;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.TestReport;
import dev.shunt.graphtest.Outcome;
import dev.shunt.graphtest.Outcome.Verdict;
import dev.shunt.graphtest.UnitTest;
import dev.shunt.graphtest.UnitTestRunner;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "test",
        description = {
            "Run views on given rows, and compare with the expected ones. Needs no cluster.",
            "The tests are the unit_tests of the YAML files below GRAPH, in dbt's format. For data tests, see apply --audit."
        },
        footerHeading = "%nExamples:%n",
        footer = {"  shunt test graph", "  shunt test graph lane_daily --junit reports/shunt.xml"})
public final class TestCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "GRAPH",
            description = "A folder of .sql files, one such file, a dbt project or its manifest.json.")
    private Path graph;

    @Parameters(index = "1..*", paramLabel = "NAME", description = "Only these tests, and those of these models.")
    private List<String> names = new ArrayList<>();

    @Option(
            names = "--from",
            paramLabel = "GRAPH",
            description = "For a dbt project whose sources do not define their tables: what shunt export wrote.")
    private Optional<Path> from = Optional.empty();

    @Option(names = "--junit", paramLabel = "FILE", description = "Also write the outcomes as JUnit XML.")
    private Optional<Path> junit = Optional.empty();

    @Option(names = "--json", description = "Print one JSON object, and everything else to standard error.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        List<SourceFile> live =
                from.isPresent() ? GraphInput.readEarlier(from.get(), List::of).sources() : List.of();
        GraphInput input = GraphInput.read(graph, () -> live, GraphInput.Bases.NONE);
        List<UnitTest> tests = chosen(input.testFiles().unitTests()).stream()
                .flatMap(test -> test.forVersions(input.versionsOf(test.model())).stream())
                .toList();
        UnitTestRunner runner = runnerOf(input);
        PrintStream commentary = json ? System.err : System.out;
        var outcomes = new ArrayList<Outcome>();
        for (UnitTest test : tests) {
            outcomes.add(runner.run(test));
            commentary.println(TestReport.of(outcomes.getLast(), Palette.ofTerminal()));
        }
        commentary.println("\n" + TestReport.summary(outcomes));
        if (junit.isPresent()) {
            TestReport.writeJunit(outcomes, junit.get());
        }
        if (json) {
            System.out.println(Json.write(Map.of("tests", outcomes)));
        }
        if (Outcome.count(outcomes, Verdict.FAILED) > 0) {
            return Exit.WRONG_ANSWER;
        }
        boolean noneRan = Outcome.count(outcomes, Verdict.SKIPPED) == outcomes.size();
        return noneRan || Outcome.count(outcomes, Verdict.ERROR) > 0 ? Exit.UNDECIDED : Exit.DONE;
    }

    /** To run nothing is an error, or a misplaced file would pass in CI for ever. */
    private List<UnitTest> chosen(List<UnitTest> all) {
        if (all.isEmpty()) {
            throw new IllegalArgumentException("No YAML file of " + graph + " has unit_tests.");
        }
        for (String name : names) {
            if (all.stream().noneMatch(test -> isNamed(test, name))) {
                throw new IllegalArgumentException("No test is called " + name + ", or is of a model of that name.");
            }
        }
        return all.stream()
                .filter(test -> names.isEmpty() || names.stream().anyMatch(name -> isNamed(test, name)))
                .toList();
    }

    private static boolean isNamed(UnitTest test, String name) {
        return test.name().equals(name) || test.model().name().equals(name);
    }

    private static UnitTestRunner runnerOf(GraphInput input) {
        try {
            return new UnitTestRunner(input.sources(), input::nameOf);
        } catch (SqlException invalid) {
            throw new IllegalArgumentException(
                    ErrorText.of(invalid.getMessage(), input.folder(), input.sources(), Palette.ofTerminal()), invalid);
        }
    }
}
