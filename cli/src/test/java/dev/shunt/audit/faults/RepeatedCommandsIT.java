package dev.shunt.audit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.audit.clients.Launcher;
import dev.shunt.audit.clients.Pause;
import dev.shunt.audit.clients.Target;
import dev.shunt.audit.history.Recorder;
import dev.shunt.audit.model.Edit;
import dev.shunt.audit.model.Graph;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command can reach the coordinator twice: its user runs it again, or a copy was held up on the way. */
class RepeatedCommandsIT {
    private static final Graph SECOND = Graph.FIRST.toggled(Edit.NEW_AGGREGATE, 2);

    @TempDir
    private Path folder;

    private Recorder recorder;
    private Fleet fleet;
    private Stage stage;

    @BeforeEach
    void startWithTheFirstGraph() throws IOException, SQLException {
        recorder = new Recorder(folder.resolve("record.jsonl"));
        fleet = new Fleet(folder, 3, 3);
        stage = new Stage(fleet, recorder, new Random(0), List.of(Aim.MIGRATION));
        stage.startCluster(List.of());
        succeeds(through(0).apply(Graph.FIRST.sql()));
        try (Connection connection = fleet.target().connect(0, 30);
                Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO heads VALUES (0, 1)");
        }
    }

    @AfterEach
    void stop() throws IOException {
        fleet.close();
        recorder.close();
    }

    @Test
    void aSecondRevertDoesNotUndoTheFirst() throws SQLException {
        succeeds(through(0).apply(SECOND.sql()));
        succeeds(through(0).start("revert", "--yes"));
        succeeds(through(0).start("revert", "--yes"));
        assertThat(liveEdition()).isEqualTo(Graph.FIRST.edition());

        succeeds(through(0).apply(SECOND.sql()));
        succeeds(through(0).start("revert", "--yes"));
        assertThat(liveEdition()).isEqualTo(Graph.FIRST.edition());
    }

    @Test
    void aLateCopyOfAnApplyThatChangedNothingDoesNotUndoALaterOne() throws SQLException {
        int coordinator = stage.coordinator();
        int follower = stage.follower();
        Launcher.Running first = through(follower, coordinator).apply(Graph.FIRST.sql());
        fleet.cut(Set.of(follower), Set.of(coordinator));
        succeeds(first);
        succeeds(through(coordinator).apply(SECOND.sql()));

        fleet.heal();
        Pause.seconds(5);
        assertThat(liveEdition()).isEqualTo(SECOND.edition());
    }

    private Launcher through(Integer... nodes) {
        Target all = fleet.target();
        return new Launcher(
                new Target(
                        all.user(),
                        List.of(nodes).stream().map(all.addresses()::get).toList()),
                folder);
    }

    private static void succeeds(Launcher.Running command) {
        assertThat(command.exit()).as(command::output).isZero();
    }

    private int liveEdition() throws SQLException {
        try (Connection connection = fleet.target().connect(0, 30);
                Statement statement = connection.createStatement()) {
            statement.execute("FLUSH");
            ResultSet row = statement.executeQuery("SELECT edition FROM point");
            assertThat(row.next()).isTrue();
            return row.getInt(1);
        }
    }
}
