package dev.shunt.audit.faults;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One node's files. */
final class Disk {
    private final Path root;
    private final Path copy;
    private boolean mounted;

    Disk(Path root) throws IOException {
        this.root = Files.createDirectories(root).toAbsolutePath();
        copy = this.root.resolveSibling(root.getFileName() + ".copy");
    }

    Path data() {
        return root.resolve("data");
    }

    /** A disk can be filled only if it is a small file system of its own, which takes root. */
    void mount() {
        Shell.run("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", root.toString());
        mounted = true;
    }

    /** A disk can be stalled only if it is a file system of its own on a device, which takes root too. */
    void mountImage() {
        String image = root + ".image";
        Shell.run("truncate", "-s", "4g", image);
        Shell.run("mkfs.ext4", "-q", image);
        Shell.run("mount", "-o", "loop", image, root.toString());
        Shell.run("rm", image);
        mounted = true;
    }

    /** Whatever writes to it waits until {@link #resume}. */
    void stall() {
        if (!mounted) {
            throw new IllegalStateException("This would stall the machine's own disk");
        }
        Shell.run("fsfreeze", "--freeze", root.toString());
    }

    void resume() {
        Shell.run("fsfreeze", "--unfreeze", root.toString());
    }

    void unmount() {
        if (mounted) {
            Shell.run("umount", root.toString());
        }
    }

    /** Takes all free space, and can be repeated to take what the node has freed since. */
    void fill() {
        try (OutputStream filler =
                Files.newOutputStream(Files.createTempFile(Files.createDirectories(filler()), "", ""))) {
            byte[] block = new byte[1 << 20];
            while (Files.getFileStore(root).getUsableSpace() > 0) {
                filler.write(block);
            }
        } catch (IOException _) {
            // It is full.
        }
    }

    void makeRoom() {
        Shell.run("rm", "-rf", filler().toString());
    }

    void wipe() {
        Shell.run("rm", "-rf", data().toString());
    }

    void takeCopy() {
        Shell.run("cp", "-a", data().toString(), copy.toString());
    }

    void returnToCopy() {
        wipe();
        Shell.run("mv", copy.toString(), data().toString());
    }

    /** The files of the log's entries, named after their first index. Those set aside as damaged are never purged. */
    List<Path> logSegments() {
        return files(name -> name.startsWith("log_")).stream()
                .filter(file -> !file.getParent().endsWith("damaged"))
                .toList();
    }

    List<Path> shardFiles() {
        return files(name -> name.endsWith(".runs"));
    }

    /** Flips a few bytes, or cuts off the end. Zeros that were only set aside for later are left alone. */
    static void damage(Path file, Random random) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            int used = bytes.length;
            while (used > 0 && bytes[used - 1] == 0) {
                used--;
            }
            if (used == 0) {
                return;
            }
            int place = random.nextInt(used);
            for (int i = place; i < Math.min(used, place + 8); i++) {
                bytes[i] ^= 0x5A;
            }
            try (OutputStream out = Files.newOutputStream(file)) {
                out.write(bytes, 0, random.nextInt(4) == 0 ? place : bytes.length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path filler() {
        return root.resolve("filler");
    }

    private List<Path> files(Predicate<String> name) {
        return below(data().toFile())
                .filter(file -> name.test(file.getName()))
                .map(File::toPath)
                .sorted()
                .toList();
    }

    /** Unlike {@code Files.walk}, this does not fail when a running node deletes a file meanwhile. */
    private static Stream<File> below(File folder) {
        return Stream.ofNullable(folder.listFiles())
                .flatMap(Stream::of)
                .flatMap(file -> Stream.concat(Stream.of(file), below(file)));
    }
}
