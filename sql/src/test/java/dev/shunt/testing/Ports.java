package dev.shunt.testing;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Ports that no other test on this machine will take. Seeing a port free is not enough, because a node binds it later
 * and lets go of it whenever it is killed. So each port is also a byte of one file, locked until this JVM exits.
 */
public final class Ports {
    /** A node listens on its own port, and on those that are once and twice this much higher. */
    private static final int SPACING = 300;

    /** The kernel gives ports from 32768 on to outgoing connections. */
    private static final int LOWEST = 20_000;

    private static final int END = 32_000;
    private static final int ATTEMPTS = 10_000;

    /** Never closed: closing any channel to a file drops all the locks that the process has on it. */
    private static final FileChannel RESERVATIONS = openReservations();

    private Ports() {}

    /** Reserves consecutive ports, with the transport and console ports of each, and gives the first. */
    public static int reserve(int count) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            int first = draw(count);
            if (lock(first, count)
                    && IntStream.range(first, first + count)
                            .allMatch(port -> isFree(port) && isFree(port + SPACING) && isFree(port + 2 * SPACING))) {
                return first;
            }
        }
        throw new IllegalStateException("No %d free ports from %d to %d".formatted(count, LOWEST, END));
    }

    /** Only the lowest third of each band is drawn from, so one lock covers all of a node's ports. */
    private static int draw(int count) {
        int bandWidth = 3 * SPACING;
        var random = ThreadLocalRandom.current();
        int band = random.nextInt((END - LOWEST) / bandWidth);
        return LOWEST + band * bandWidth + random.nextInt(SPACING - count + 1);
    }

    private static boolean lock(int first, int count) {
        try {
            return RESERVATIONS.tryLock(first, count, /* shared= */ false) != null;
        } catch (OverlappingFileLockException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** One file for each user, who may not be allowed to write another's. */
    private static FileChannel openReservations() {
        String name = "shunt-test-ports-" + System.getProperty("user.name");
        try {
            return FileChannel.open(Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
