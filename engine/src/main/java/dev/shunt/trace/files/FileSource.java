package dev.shunt.trace.files;

import java.io.IOException;

/** The files of another replica, or of a backup. It is not trusted: the receiver checks what it gives. */
public interface FileSource {
    byte[] read(String name, long offset, int length) throws IOException;
}
