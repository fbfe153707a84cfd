package dev.shunt.upgrade.released;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays logs that the ledger of 0.3 applied, in the seeded simulation or under random writes and loads. Each ends in a
 * step or a state that the fixtures lack. A file has a line on that ledger's last state, and then each entry's term, whether it took
 * effect, its length and its bytes.
 */
class OldLedgerTest {
    private static final Path LOGS = Path.of("upgrade/src/test/resources/released-logs");

    static Set<Path> logs() throws IOException {
        return OldFiles.list(LOGS, Pattern.compile(".+\\.gz")).keySet();
    }

    @ParameterizedTest
    @MethodSource("logs")
    void decidesEveryStepAsTheReleasedLedgerDid(Path log) throws IOException {
        replay(log);
    }

    /** Fails unless each entry and the last state are as recorded. */
    private static ReleasedState replay(Path log) throws IOException {
        var ledger = new OldLedger();
        try (InputStream file = new GZIPInputStream(Files.newInputStream(log))) {
            var input = new DataInputStream(new ByteArrayInputStream(file.readAllBytes()));
            String lastState = input.readUTF();
            for (int index = 0; input.available() > 0; index++) {
                long term = input.readLong();
                boolean tookEffect = input.readBoolean();
                assertThat(ledger.apply(term, input.readNBytes(input.readInt())))
                        .as("entry %d", index)
                        .isEqualTo(tookEffect);
            }
            ReleasedState state = ledger.state();
            assertThat(describe(state)).isEqualTo(lastState);
            return state;
        }
    }

    @Test
    void aViewThatWasSetAsideForAnErrorHasFailed() throws IOException {
        assertThat(replay(LOGS.resolve("view-failed.gz")).failedViews()).isNotEmpty();
        assertThat(replay(LOGS.resolve("set-aside-with-forks.gz")).failedViews())
                .isEmpty();
    }

    private static String describe(ReleasedState state) throws IOException {
        var tail = new ArrayList<String>();
        for (CommittedTail.Run run : state.tail().runs()) {
            if (run instanceof CommittedTail.Filed(FileOfLoad file, int from, int until)) {
                tail.add(file.name().load() + "-" + file.name().number() + ":" + (until - from));
            } else {
                state.tail()
                        .forEachIn(
                                run,
                                _ -> new byte[0],
                                write -> tail.add(write.table() + ":" + Arrays.hashCode(write.key()) + ":"
                                        + Arrays.hashCode(write.row())));
            }
        }
        List<String> text = state.live().sources().stream()
                .map(file -> file.path() + file.text())
                .toList();
        return "version %d, text %08x, first free number %d, generation %d, point %d, tail %08x"
                .formatted(
                        state.live().number(),
                        text.hashCode(),
                        state.firstFreeNumber(),
                        state.generation(),
                        state.tail().end(),
                        tail.hashCode());
    }
}
