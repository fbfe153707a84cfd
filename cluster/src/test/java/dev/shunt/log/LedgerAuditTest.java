package dev.shunt.log;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerAuditTest {
    @TempDir
    Path folder;

    /** Node 0 leads. A replay of the log would mislead the wrong one again. */
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 2", "5, 0"})
    void aVoterThatDiffersKeepsItsLedgerAsideAndCopiesThatOfTheOthers(int voters, int wrong) throws IOException {
        try (var rig = new LogRig(folder, voters, voters)) {
            int[] all = IntStream.range(0, voters).toArray();
            rig.lead(0, all);
            rig.ledger(wrong).misread(5);
            rig.writeLittle();

            compareOften(rig, all);

            eventually(() -> assertThat(rig.diskOf(wrong).resolve("damaged")).isNotEmptyDirectory());
            rig.assertHealthy(all);
            rig.writeLittle();
            rig.assertHealthy(all);
            assertThat(IntStream.of(all).filter(node -> node != wrong))
                    .allSatisfy(node ->
                            assertThat(rig.diskOf(node).resolve("damaged")).doesNotExist());
        }
    }

    @Test
    void aMajorityWhoseLedgersContradictTheLogOutvotesNobody() throws IOException, InterruptedException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.lead(0, 0, 1, 2);
            rig.ledger(1).misreadKnowingly(5);
            rig.ledger(2).misreadKnowingly(5);
            rig.writeLittle();
            long term = rig.ledger(0).term();

            compareOften(rig, 0, 1, 2);

            eventually(() -> assertThat(rig.log(0).confirmLead(term)).isCompletedExceptionally());
            for (int node = 1; node < 3; node++) {
                Path disk = rig.diskOf(node);
                eventually(() -> assertThat(Disks.files(disk, "snapshot-.*")).isNotEmpty());
            }
            Thread.sleep(Duration.ofSeconds(3));
            assertThat(rig.diskOf(0).resolve("damaged")).doesNotExist();
            assertThat(rig.ledger(0).numbers()).contains(5L);
        }
    }

    @Test
    void withoutAMajorityTheLeaderServesNothingAndNobodyGivesUpALedger() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.lead(0, 0, 1, 2);
            rig.stop(2);
            rig.ledger(1).misread(5);
            rig.writeLittle();

            long term = rig.ledger(0).term();
            assertThat(rig.log(0).confirmLead(term)).succeedsWithin(Duration.ofSeconds(10));
            compareOften(rig, 0, 1);

            for (int node = 0; node < 2; node++) {
                Path disk = rig.diskOf(node);
                eventually(() -> assertThat(Disks.files(disk, "snapshot-.*"))
                        .as("it has heard of the difference")
                        .isNotEmpty());
            }
            eventually(() -> assertThat(rig.log(0).confirmLead(term)).isCompletedExceptionally());
            assertThat(rig.log(0).append(new byte[Long.BYTES])).isCompletedExceptionally();
            assertThat(rig.ledger(1).numbers()).hasSize(10).contains(-5L);
            assertThat(rig.diskOf(1).resolve("damaged")).doesNotExist();

            rig.start(2);
            eventually(() -> assertThat(rig.log(0).confirmLead(term)).succeedsWithin(Duration.ofSeconds(1)));
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            assertThat(rig.diskOf(0).resolve("damaged")).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void twoVotersThatDifferServeAgainOnceOneHasAnEmptyLog(int wrong) throws IOException {
        try (var rig = new LogRig(folder, 2, 2)) {
            rig.lead(0, 0, 1);
            rig.ledger(wrong).misread(5);
            rig.writeLittle();
            long term = rig.ledger(0).term();
            compareOften(rig, 0, 1);
            eventually(() -> assertThat(rig.log(0).confirmLead(term)).isCompletedExceptionally());

            rig.stop(wrong);
            Files.move(rig.diskOf(wrong), folder.resolve("aside"));
            rig.start(wrong, false);

            eventually(() -> {
                int leader = rig.leader();
                assertThat(rig.log(leader).confirmLead(rig.ledger(leader).term()))
                        .succeedsWithin(Duration.ofSeconds(1));
            });
            rig.writeLittle();
            rig.assertHealthy(0, 1);
        }
    }

    private static void compareOften(LogRig rig, int... nodes) {
        IntStream.of(nodes).forEach(node -> rig.log(node).compareLedgersEvery(Duration.ofSeconds(1)));
    }
}
