package dev.shunt.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.audit.checks.Checker;
import dev.shunt.audit.faults.Aim;
import dev.shunt.audit.faults.Fault;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short audit. The longer ones are listed in docs/guarantees.md. */
@Tag("long")
class PromisesIT {
    private static final long SEED = 1;

    @Test
    void promisesHoldThroughACrashAPartitionAndLostDisks(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch)
            throws IOException, SQLException {
        var faults = List.of(Fault.KILL_COORDINATOR, Fault.CUT_OFF, Fault.WIPED_DISK, Fault.OLD_DISK_IN_A_MAJORITY);
        Path record = Audit.recordLocally(
                scratch.resolve("audit"), 3, 3, SEED, List.of(Aim.MIGRATION), /* source= */ false, faults);

        History history = History.read(record);
        var checker = new Checker(history);
        assertThat(checker.violations())
                .withFailMessage("%s%nThe record is %s", checker.report(), record)
                .isEmpty();
        assertThat(history.all(Event.Fault.class)).hasSameSizeAs(faults);
    }
}
