package dev.shunt.replica.local;

import dev.shunt.replica.files.Disk;
import dev.shunt.storage.CheckpointId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A checkpoint's file. Its name says all this, so one rename stages it and a listing recovers it. */
public record StagedFile(CheckpointId id, CheckpointId parent, int checksum) {
    private static final Pattern NAME =
            Pattern.compile("g(\\d{1,18})n(\\d{1,18})-after-g(\\d{1,18})n(\\d{1,18})-(\\p{XDigit}{8})\\.staged");

    public static Optional<StagedFile> named(Path path) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(new StagedFile(id(name, 1), id(name, 3), Integer.parseUnsignedInt(name.group(5), 16)));
    }

    private static CheckpointId id(Matcher name, int group) {
        return new CheckpointId(Long.parseLong(name.group(group)), Long.parseLong(name.group(group + 1)));
    }

    public Path in(Path folder) {
        return folder.resolve(String.format(
                Locale.ROOT,
                "g%dn%d-after-g%dn%d-%08x.staged",
                id.generation(),
                id.number(),
                parent.generation(),
                parent.number(),
                checksum));
    }

    public boolean isIntactIn(Path folder) throws IOException {
        try {
            return Disk.checksum(in(folder)) == checksum;
        } catch (NoSuchFileException e) {
            return false;
        }
    }
}
