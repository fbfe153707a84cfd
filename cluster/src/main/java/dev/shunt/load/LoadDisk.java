package dev.shunt.load;

import dev.shunt.protocol.LoadFile;
import java.io.IOException;
import java.util.List;

/** The part of a node's disk that holds the files of loads. It is safe from any thread. */
public interface LoadDisk {
    /** Returns once the file would survive a loss of power. */
    void write(LoadFile.Name name, byte[] contents) throws IOException;

    byte[] read(LoadFile.Name name) throws IOException;

    void delete(LoadFile.Name name) throws IOException;

    /** Unlike the rest, it does not block. */
    List<LoadFile.Name> names();
}
