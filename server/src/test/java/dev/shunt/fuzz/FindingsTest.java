package dev.shunt.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the fuzzers' targets without Jazzer: on their seeds, and on every input that once broke them. */
class FindingsTest {
    private static final Duration HANG = Duration.ofSeconds(60);
    private static final long MAX_ALLOCATED_BYTES = 512 << 20;

    @ParameterizedTest
    @EnumSource
    void seedsPass(Target target) {
        assertThat(target.seeds()).isNotEmpty().allSatisfy(target::run);
    }

    @TestFactory
    List<DynamicTest> findingsStayFixed() throws IOException {
        var tests = new ArrayList<DynamicTest>();
        for (Target target : Target.values()) {
            for (Path finding : target.findings()) {
                byte[] input = Files.readAllBytes(finding);
                Runnable replay = () -> Allocation.requireAtMost(MAX_ALLOCATED_BYTES, () -> target.run(input));
                tests.add(dynamicTest(finding.toString(), () -> assertTimeoutPreemptively(HANG, replay::run)));
            }
        }
        return tests;
    }
}
