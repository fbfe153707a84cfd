package dev.shunt.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.ThreadMeter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildResourcesTest {
    @ParameterizedTest(name = "{0} MB, {1} threads, rows of {2} bytes")
    @CsvSource({"2000,4,3000,4096", "2000,32,3000,4096", "2000,32,30000,1024", "80,2,3000,1024", "80,2,100,4096"})
    void aScanHasLongBatchesOnlyIfTheyFit(long megabytes, int threads, long bytesOfARow, int batchRows) {
        BuildResources resources = new BuildResources(Runnable::run, threads, 1 << 20)
                .within(NodeLimit.of(megabytes << 20, ThreadMeter.NONE));

        assertThat(resources.forScanOf(bytesOfARow, resources.pool()).sizes().batchRows())
                .isEqualTo(batchRows);
    }
}
