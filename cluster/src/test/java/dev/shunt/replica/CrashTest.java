package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.testing.Batches;
import dev.shunt.topology.NodeId;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.Space;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills a process at random moments while it saves, installs, drops and repairs. Its output stands in for the log: both
 * of its replicas must afterwards hold the last checkpoint that it printed, with exactly that checkpoint's contents.
 */
class CrashTest {
    private static final int ROWS = 500;
    private static final Space BUFFER = new Space(new StoreId(1), "buffer");

    @TempDir
    Path folder;

    @Test
    void whatWasRecordedSurvivesAKillAtAnyMoment() throws IOException, InterruptedException {
        Random random = new Random(1);
        CheckpointId recorded = CheckpointId.ORIGIN;
        for (int generation = 1; generation <= Integer.getInteger("kills", 5); generation++) {
            recorded = runAndKill(recorded, generation, random.nextInt(400));
            for (NodeId node : List.of(A, B)) {
                try (DiskReplicas replicas = open(folder, new LocalNetwork(), node)) {
                    check(replicas.lead(SHARD, recorded).join(), (int) recorded.number());
                }
            }
        }
    }

    private CheckpointId runAndKill(CheckpointId from, int generation, int afterMillis)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Victim.class.getName(),
                        folder.toString(),
                        Long.toString(from.generation()),
                        Long.toString(from.number()),
                        Integer.toString(generation))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            String last = output.readLine();
            Thread.sleep(afterMillis);
            assertThat(process.isAlive()).isTrue();
            // Unlike the process's own method, the handle's leaves its output open.
            process.toHandle().destroyForcibly();
            process.waitFor();
            return new CheckpointId(generation, Long.parseLong(output.lines().reduce(last, (_, line) -> line)));
        } finally {
            process.destroyForcibly();
        }
    }

    private static DiskReplicas open(Path folder, LocalNetwork network, NodeId node) {
        return new DiskReplicas(
                folder.resolve(node.toString()),
                network.join(node),
                1 << 20,
                Sizes.STANDARD,
                () -> RunFormat.STRIPED,
                2);
    }

    /** Checkpoint N has space N, a fork of the one before with all its values changed; an even one also has a buffer. */
    private static void change(ShardState state, int number) {
        state.put(Rig.space(number), state.traces(Rig.space(number - 1)));
        Rig.write(state, Rig.space(number), rowsOf(number));
        state.seal().close();
        state.drop(Rig.space(number - 1));
        if (number % 2 == 0) {
            Rig.write(state, BUFFER, Stream.of(Rig.row(0, 0)));
        } else {
            state.drop(BUFFER);
        }
        state.seal().close();
    }

    private static Stream<Batches.Weighted> rowsOf(int number) {
        return IntStream.range(0, ROWS).mapToObj(row -> Rig.row(row, row + number));
    }

    private static void check(ShardState state, int number) {
        Space space = Rig.space(number);
        assertThat(state.heldSpaces()).isEqualTo(number % 2 == 0 ? Set.of(space, BUFFER) : Set.of(space));
        assertThat(Rig.rows(state, space)).isEqualTo(rowsOf(number).toList());
    }

    static final class Victim {
        private Victim() {}

        public static void main(String[] arguments) {
            LocalNetwork network = new LocalNetwork();
            DiskReplicas leader = open(Path.of(arguments[0]), network, A);
            DiskReplicas follower = open(Path.of(arguments[0]), network, B);
            CheckpointId recorded = new CheckpointId(Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
            ShardState state = leader.lead(SHARD, recorded).join();
            // Printing fails once the test is gone.
            while (!System.out.checkError()) {
                CheckpointId next = new CheckpointId(Long.parseLong(arguments[3]), recorded.number() + 1);
                change(state, (int) next.number());
                assertThat(leader.save(SHARD, recorded, next, Set.of(B)).join().holders())
                        .containsExactly(A, B);
                recorded = next;
                System.out.println(recorded.number());
                leader.install(recorded).join();
                (recorded.number() % 4 == 0 ? follower.repair(SHARD, A) : follower.install(recorded)).join();
            }
        }
    }
}
