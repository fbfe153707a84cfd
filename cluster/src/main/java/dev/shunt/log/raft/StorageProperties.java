package dev.shunt.log.raft;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;

/** Ratis's settings, with its folder kept as a path. As text, Ratis would split it at commas and expand {@code ${name}}. */
class StorageProperties extends RaftProperties {
    private final Path storage;

    StorageProperties(RaftProperties settings, Path storage) {
        super(settings);
        this.storage = storage;
    }

    @Override
    public List<File> getFiles(String key, List<File> fallback) {
        return key.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(storage.toFile())
                : super.getFiles(key, fallback);
    }
}
