package dev.shunt.trace.files;

import dev.shunt.codec.Codec;
import dev.shunt.trace.RunWriter;
import dev.shunt.work.WorkFailure;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads a folder's files only through checksums, and gives a name only to a file that is whole and flushed. */
record CheckedFiles(Folder folder) {
    private static final String DRAFT = ".draft";
    private static final int PIECE_BYTES = 1 << 20;

    interface Io<T> {
        T run() throws IOException;
    }

    interface Action {
        void run() throws IOException;
    }

    interface Contents {
        void writeTo(Folder.Output output) throws IOException;
    }

    /** A file that is missing or short is damaged. Any other trouble is the disk's. */
    static <T> T call(String file, Io<T> io) {
        try {
            return io.run();
        } catch (NoSuchFileException _) {
            throw new WorkFailure.DamagedFile(file, "it is missing");
        } catch (EOFException _) {
            throw new WorkFailure.DamagedFile(file, "it ends too soon");
        } catch (IOException e) {
            throw new WorkFailure.DiskError(file, e);
        }
    }

    static void run(String file, Action action) {
        call(file, () -> {
            action.run();
            return null;
        });
    }

    byte[] read(String file, long offset, int length, int checksum) {
        byte[] bytes = call(file, () -> folder.read(file, offset, length));
        if (RunWriter.checksum(bytes) != checksum) {
            throw new WorkFailure.DamagedFile(file, "the bytes from %d on fail their checksum".formatted(offset));
        }
        return bytes;
    }

    boolean isIntact(Manifest.File file) {
        try {
            transfer(file, folder::read, _ -> {});
            return call(file.name(), () -> folder.size(file.name())) == file.bytes();
        } catch (WorkFailure.DamagedFile _) {
            return false;
        }
    }

    /** Any file of that name stays until the copy has been verified. */
    void fetch(Manifest.File file, FileSource source) {
        publish(file.name(), output -> transfer(file, source, piece -> run(file.name(), () -> output.append(piece))));
    }

    private static void transfer(Manifest.File file, FileSource source, Consumer<byte[]> pieces) {
        var crc = new CRC32C();
        for (long offset = 0; offset < file.bytes(); offset += PIECE_BYTES) {
            long from = offset;
            byte[] piece = call(
                    file.name(),
                    () -> source.read(file.name(), from, (int) Math.min(PIECE_BYTES, file.bytes() - from)));
            crc.update(piece);
            pieces.accept(piece);
        }
        if ((int) crc.getValue() != file.checksum()) {
            throw new WorkFailure.DamagedFile(file.name(), "it fails its checksum");
        }
    }

    Manifest readManifest(String name) {
        byte[] bytes =
                call(name, () -> folder.read(name, 0, Math.toIntExact(Math.max(Integer.BYTES + 1, folder.size(name)))));
        byte[] record = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
        if (RunWriter.checksum(record) != ByteBuffer.wrap(bytes).getInt()) {
            throw new WorkFailure.DamagedFile(name, "it fails its checksum");
        }
        return Codec.decode(record, Manifest.class);
    }

    void writeManifest(String name, Manifest manifest) {
        byte[] record = Codec.encode(manifest);
        publish(
                name,
                output -> output.append(ByteBuffer.allocate(Integer.BYTES + record.length)
                        .putInt(RunWriter.checksum(record))
                        .put(record)
                        .array()));
    }

    private void publish(String name, Contents contents) {
        run(name, () -> {
            try (Folder.Output output = folder.create(draftOf(name))) {
                contents.writeTo(output);
                output.sync();
            }
            folder.rename(draftOf(name), name);
            folder.sync();
        });
    }

    private static String draftOf(String name) {
        return name + DRAFT;
    }
}
