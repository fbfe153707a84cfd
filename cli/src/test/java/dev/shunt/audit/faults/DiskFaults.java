package dev.shunt.audit.faults;

import dev.shunt.audit.clients.Pause;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

record DiskFaults(Stage stage, String name) {
    private static final int BALLAST_BYTES = 256 << 10;
    private static final int PURGE_SECONDS = 180;
    private static final int FULL_SECONDS = 30;

    void wipe() {
        whileDown(stage.coordinatorOrFollower(), Disk::wipe);
    }

    void returnFromOldCopy() {
        int node = stage.coordinatorOrFollower();
        copyDiskOf(node);
        Pause.seconds(10);
        whileDown(node, Disk::returnToCopy);
    }

    void damageLog() {
        whileDown(stage.coordinatorOrFollower(), disk -> damage(disk.logSegments()));
    }

    void damageShards() {
        whileDown(stage.coordinatorOrFollower(), disk -> damage(disk.shardFiles()));
    }

    /** Writes until no other node has the entries that the victim would need next. */
    void missAPurge() {
        int victim = stage.coordinatorOrFollower();
        Set<Integer> others = stage.othersThan(Set.of(victim));
        whileDown(victim, _ -> {
            stage.awaitAWrite();
            long needed =
                    others.stream().flatMap(node -> firstIndexes(node).stream()).reduce(0L, Math::max);
            boolean purged = Pause.until(PURGE_SECONDS, () -> {
                writeBallast(others.iterator().next());
                return others.stream()
                        .flatMap(node -> firstIndexes(node).stream())
                        .allMatch(first -> first > needed);
            });
            if (!purged) {
                stage.recorder().complain("the log was not purged");
            }
        });
    }

    /** Only A still has the write. B and C are a majority, and must wait for A all the same. */
    void forgetAnAcknowledgedWrite() {
        Fleet fleet = stage.fleet();
        int a = stage.coordinatorOrFollower();
        int b = stage.anyOf(stage.othersThan(Set.of(a)));
        int c = stage.anyOf(stage.othersThan(Set.of(a, b)));
        copyDiskOf(b);
        stage.strike(name, fleet.nodes(), () -> {
            fleet.kill(Set.of(c));
            stage.awaitAWrite();
            Pause.seconds(2);
            fleet.kill(Set.of(a, b));
            fleet.disk(b).returnToCopy();
            fleet.start(b);
            fleet.start(c);
            Pause.seconds(5);
            stage.holdAsMinority(Set.of(b, c));
            fleet.start(a);
        });
    }

    /** C is dead, and B returns to a copy from before or after that. A alone must be enough to bring it up to date. */
    void returnFromOldCopyWithOneDead() {
        Fleet fleet = stage.fleet();
        int c = stage.coordinatorOrFollower();
        int b = stage.anyOf(stage.othersThan(Set.of(c)));
        boolean copiedBefore = stage.random().nextBoolean();
        if (copiedBefore) {
            copyDiskOf(b);
        }
        stage.strike(name, fleet.nodes(), () -> {
            fleet.kill(Set.of(c));
            Pause.seconds(10);
            if (!copiedBefore) {
                copyDiskOf(b);
            }
            stage.awaitAWrite();
            fleet.kill(Set.of(b));
            fleet.disk(b).returnToCopy();
            fleet.start(b);
            stage.awaitAWrite();
            Pause.seconds(5);
            fleet.start(c);
        });
    }

    void fillOne() {
        fill(Set.of(stage.coordinatorOrFollower()));
    }

    void fillAll() {
        fill(stage.fleet().nodes());
    }

    /** The others are frozen while the disks fill, so that the first thing that they fail to write is a vote. */
    void fillAllAndKillTheCoordinator() {
        Fleet fleet = stage.fleet();
        int coordinator = stage.coordinator();
        stage.strike(name, fleet.nodes(), () -> {
            fleet.kill(Set.of(coordinator));
            fleet.nodes().forEach(fleet::freeze);
            fleet.nodes().forEach(node -> fleet.disk(node).fill());
            fleet.nodes().forEach(fleet::wake);
            keepFull(fleet.nodes());
        });
    }

    private void fill(Set<Integer> nodes) {
        stage.strike(name, nodes, () -> keepFull(nodes));
    }

    /** A node may stop when its disk is full. It is started again once there is room. */
    private void keepFull(Set<Integer> nodes) {
        for (int i = 0; i < FULL_SECONDS * 10; i++) {
            nodes.forEach(node -> stage.fleet().disk(node).fill());
            Pause.millis(100);
        }
        nodes.forEach(node -> stage.fleet().disk(node).makeRoom());
        stage.fleet().startThoseDown();
    }

    private void whileDown(int node, Consumer<Disk> harm) {
        stage.strike(name, Set.of(node), () -> {
            stage.fleet().kill(Set.of(node));
            harm.accept(stage.fleet().disk(node));
            stage.fleet().start(node);
        });
    }

    private void copyDiskOf(int node) {
        stage.fleet().freeze(node);
        stage.fleet().disk(node).takeCopy();
        stage.fleet().wake(node);
    }

    private void damage(List<Path> files) {
        var random = new Random(stage.random().nextLong());
        files.forEach(file -> Disk.damage(file, random));
    }

    private List<Long> firstIndexes(int node) {
        return stage.fleet().disk(node).logSegments().stream()
                .map(file -> Long.valueOf(file.getFileName().toString().replaceAll("^\\D+(\\d+).*", "$1")))
                .toList();
    }

    private void writeBallast(int node) {
        byte[] noise = new byte[BALLAST_BYTES];
        new Random(0).nextBytes(noise);
        try (Connection connection = stage.fleet().target().connect(node, 30);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO ballast VALUES (0, ?)")) {
            insert.setString(1, Base64.getEncoder().encodeToString(noise));
            insert.execute();
        } catch (SQLException _) {
            // Only the amount matters, and the caller goes on until it is enough.
        }
    }
}
