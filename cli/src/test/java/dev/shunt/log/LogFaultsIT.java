package dev.shunt.log;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Strikes real processes under load with each fault in turn, and checks every ledger after each. For a longer run, set
 * the properties {@code rounds}, {@code seed}, {@code voters} and {@code pauseMillis}.
 */
@Tag("long") // RatisLogTest and PromisesIT strike the log too.
class LogFaultsIT {
    @TempDir
    Path folder;

    private enum Fault {
        KILL,
        KILL_AND_RESTART_AT_ONCE,
        PAUSE,
        DEAFEN,
        OLD_DISK,
        DAMAGED_DISK,
        KILL_ALL,
        KILL_ALL_AND_WIPE_ONE
    }

    @Test
    void noAcknowledgedEntryIsLostOrReordered() throws Exception {
        var random = new Random(Long.getLong("seed", 1));
        try (var group = new ProcessGroup(folder, Integer.getInteger("seats", 3))) {
            group.assertNothingLost();
            for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
                var faults = new ArrayList<>(List.of(Fault.values()));
                Collections.shuffle(faults, random);
                for (Fault fault : faults) {
                    int victim = round % 2 == 0 ? group.leader() : random.nextInt(group.nodes().length);
                    long start = System.nanoTime();
                    strike(fault, group, victim, random);
                    group.awaitWrites();
                    System.out.printf(
                            "%s of node-%d: writing after %d ms%n",
                            fault, victim, (System.nanoTime() - start) / 1_000_000);
                    group.assertNothingLost();
                }
            }
        }
    }

    private void strike(Fault fault, ProcessGroup group, int victim, Random random) throws Exception {
        Path disk = group.diskOf(victim);
        switch (fault) {
            case KILL -> {
                group.kill(victim);
                group.awaitWrites();
                group.start(victim);
            }
            case KILL_AND_RESTART_AT_ONCE -> {
                group.kill(victim);
                group.start(victim);
            }
            case PAUSE -> {
                group.signal("STOP", victim);
                group.awaitWrites();
                Thread.sleep(Long.getLong("pauseMillis", 2_000));
                group.signal("CONT", victim);
            }
            case DEAFEN -> {
                for (int node : group.nodes()) {
                    group.network.cut(new NodeId(node), new NodeId(victim));
                }
                group.awaitWrites();
                group.network.heal();
            }
            case OLD_DISK -> {
                group.signal("STOP", victim);
                Disks.copy(disk, folder.resolve("old"));
                group.signal("CONT", victim);
                group.awaitWrites();
                group.kill(victim);
                Disks.copy(folder.resolve("old"), disk);
                group.start(victim);
            }
            case DAMAGED_DISK -> {
                group.kill(victim);
                damage(disk, random);
                group.start(victim);
            }
            case KILL_ALL -> {
                group.kill(group.nodes());
                group.start(group.nodes());
            }
            case KILL_ALL_AND_WIPE_ONE -> {
                group.kill(group.nodes());
                Disks.wipe(disk);
                group.start(group.nodes());
            }
        }
    }

    private static void damage(Path disk, Random random) throws IOException {
        List<Path> files = Disks.files(disk, "log_.*|snapshot-.*");
        Disks.flipMiddleByte(files.get(random.nextInt(files.size())));
    }
}
