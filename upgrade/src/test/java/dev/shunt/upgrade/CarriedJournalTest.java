package dev.shunt.upgrade;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.ledger.Journal;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.testing.ReleaseFixture;
import dev.shunt.upgrade.released.ReleasedFolder;
import dev.shunt.upgrade.released.ReleasedState;
import dev.shunt.upgrade.released.UnfinishedMigration;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CarriedJournalTest {
    @Test
    @ExpectedToFail(
            value = "A conversion keeps only a migration's request, so even one that was built and held starts over",
            withExceptions = BrokenPromise.class)
    void aHeldMigrationIsNotBuiltAgain(@TempDir Path temporary) throws IOException {
        Path cluster = temporary.resolve("cluster");
        ReleaseFixture.OF_3E0D3305.unpack(cluster, 0);
        ReleasedState old =
                ReleasedFolder.open(cluster.resolve("node-0")).orElseThrow().replay();
        UnfinishedMigration held = old.unfinished().getFirst();
        assertThat(held.stage()).isEqualTo(UnfinishedMigration.Stage.HELD);

        Journal journal = new CarriedJournal(old).journal();

        promised(() -> assertThat(journal.queue().find(held.id()).flatMap(QueuedMigration::restart))
                .isEmpty());
    }
}
