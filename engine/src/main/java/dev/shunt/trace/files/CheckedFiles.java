package dev.shunt.trace.files;

import dev.shunt.work.WorkFailure;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads a folder's files only through checksums, and tells damage from troubles that pass, such as too many open files. */
public final class CheckedFiles {
    private static final int PIECE_BYTES = 128 << 10;

    private final Folder folder;
    private final Consumer<WorkFailure.DamagedFile> onDamage;

    public interface Io<T> {
        T run() throws IOException;
    }

    public interface Action {
        void run() throws IOException;
    }

    /** {@code onDamage} runs on whichever thread finds it. */
    public CheckedFiles(Folder folder, Consumer<WorkFailure.DamagedFile> onDamage) {
        this.folder = folder;
        this.onDamage = onDamage;
    }

    public Folder folder() {
        return folder;
    }

    public static int checksum(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    /** For a write, whose failure puts nothing that is stored in doubt. */
    public static <T> T call(String file, Io<T> io) {
        try {
            return io.run();
        } catch (IOException e) {
            throw new WorkFailure.DiskError(file, e);
        }
    }

    public static void run(String file, Action action) {
        call(file, () -> {
            action.run();
            return null;
        });
    }

    /** A file that is missing, short or on a bad sector is damaged. */
    public <T> T reading(String file, Io<T> io) {
        try {
            return io.run();
        } catch (NoSuchFileException _) {
            throw damage(file, "it is missing");
        } catch (MappedFile.UnreadablePage _) {
            throw damage(file, "it has shrunk, or the disk cannot read it");
        } catch (EOFException _) {
            throw damage(file, "it ends too soon");
        } catch (IOException e) {
            // The JDK gives the error number only as the system's text.
            throw String.valueOf(e.getMessage()).contains("Input/output error")
                    ? damage(file, "the disk cannot read it")
                    : new WorkFailure.DiskError(file, e);
        }
    }

    /** Reports it, and gives the exception to throw. */
    public WorkFailure.DamagedFile damage(String file, String how) {
        var damage = new WorkFailure.DamagedFile(file, how);
        onDamage.accept(damage);
        return damage;
    }

    public byte[] read(String file, long offset, int length, int checksum) {
        byte[] bytes = reading(file, () -> folder.read(file, offset, length));
        if (checksum(bytes, 0, length) != checksum) {
            throw damage(file, "the bytes from %d on fail their checksum".formatted(offset));
        }
        return bytes;
    }

    /** Reads all of it, and reports nothing. */
    public boolean isIntact(RunFile file) {
        try {
            return new CheckedFiles(folder, _ -> {}).reading(file.name(), () -> {
                var crc = new CRC32C();
                for (long offset = 0; offset < file.bytes(); offset += PIECE_BYTES) {
                    crc.update(folder.read(file.name(), offset, (int) Math.min(PIECE_BYTES, file.bytes() - offset)));
                }
                return (int) crc.getValue() == file.checksum() && folder.size(file.name()) == file.bytes();
            });
        } catch (WorkFailure.DamagedFile _) {
            return false;
        }
    }
}
