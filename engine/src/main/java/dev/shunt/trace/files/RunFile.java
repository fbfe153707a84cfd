package dev.shunt.trace.files;

/**
 * A file that never changes, and whose name its shard never uses for other bytes. So all replicas have the same bytes under one name.
 *
 * @param checksum the CRC32C of all of it
 */
public record RunFile(String name, long bytes, int checksum) {
    /** A name may come from another node. */
    public RunFile {
        if (name.contains("/") || name.startsWith(".")) {
            throw new IllegalArgumentException(name + " is not the name of a file within a folder");
        }
    }
}
