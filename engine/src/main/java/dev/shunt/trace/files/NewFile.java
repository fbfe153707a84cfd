package dev.shunt.trace.files;

import dev.shunt.value.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A {@link RunFile} in the making, for one thread at a time. It will end in the CRC32C of each page before. No read needs those: they
 * tell which pages to take from which copy when all copies are damaged.
 */
public final class NewFile implements AutoCloseable {
    public static final int PAGE_BYTES = 4096;

    private static final int MOST_BUFFER_BYTES = 64 * PAGE_BYTES;

    /** It may refuse a write. */
    public interface WriteCheck {
        void before(int bytes) throws IOException;
    }

    private final CheckedFiles files;
    private final String name;
    private final WriteCheck check;
    private final Folder.Output output;
    private final CRC32C checksum = new CRC32C();
    private final ByteWriter pageChecksums = new ByteWriter();
    private byte[] buffer = new byte[PAGE_BYTES];
    private int buffered;
    private long written;
    private RunFile finished;

    /** The caller has pinned the name. */
    public NewFile(CheckedFiles files, String name, boolean temporary, WriteCheck check) {
        this.files = files;
        this.name = name;
        this.check = check;
        output = CheckedFiles.call(
                name,
                () -> temporary
                        ? files.folder().createTemporary(name)
                        : files.folder().create(name));
    }

    /** Where the checksums of a file's pages begin. */
    public static long contentBytes(RunFile file) {
        return file.bytes() - Integer.BYTES * Math.ceilDiv(file.bytes(), PAGE_BYTES + Integer.BYTES);
    }

    CheckedFiles files() {
        return files;
    }

    public String name() {
        return name;
    }

    public long size() {
        return written + buffered;
    }

    public void append(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            if (buffered == MOST_BUFFER_BYTES) {
                drain();
            } else if (buffered == buffer.length) {
                buffer = Arrays.copyOf(buffer, 8 * buffer.length);
            }
            int piece = Math.min(length - done, buffer.length - buffered);
            System.arraycopy(bytes, offset + done, buffer, buffered, piece);
            buffered += piece;
            done += piece;
        }
    }

    private void drain() {
        for (int page = 0; page < buffered; page += PAGE_BYTES) {
            pageChecksums.writeInt(CheckedFiles.checksum(buffer, page, Math.min(PAGE_BYTES, buffered - page)));
        }
        write(buffer, buffered);
        buffered = 0;
    }

    private void write(byte[] bytes, int length) {
        CheckedFiles.run(name, () -> check.before(length));
        CheckedFiles.run(name, () -> output.append(bytes, 0, length));
        checksum.update(bytes, 0, length);
        written += length;
    }

    /** It can then be read, but is not yet flushed. Harmless if repeated. */
    public RunFile finish() {
        if (finished == null) {
            drain();
            write(pageChecksums.array(), pageChecksums.size());
            close();
            finished = new RunFile(name, written, (int) checksum.getValue());
        }
        return finished;
    }

    @Override
    public void close() {
        CheckedFiles.run(name, output::close);
    }
}
