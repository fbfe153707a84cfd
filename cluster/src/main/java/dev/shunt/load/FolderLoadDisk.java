package dev.shunt.load;

import dev.shunt.protocol.LoadFile;
import dev.shunt.replica.files.Disk;
import dev.shunt.replica.files.Scratch;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A folder that nothing else uses. It goes through streams, as a channel keeps a native copy for each thread. */
public final class FolderLoadDisk implements LoadDisk {
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,9})");

    private final Path folder;
    private final Scratch scratch;
    private final Set<LoadFile.Name> names = ConcurrentHashMap.newKeySet();

    public FolderLoadDisk(Path folder) throws IOException {
        this.folder = folder.toAbsolutePath();
        scratch = new Scratch(this.folder.resolve("scratch"));
        for (Path path : Disk.list(folder)) {
            Matcher name = FILE_NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                names.add(new LoadFile.Name(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))));
            }
        }
    }

    @Override
    public void write(LoadFile.Name name, byte[] contents) throws IOException {
        try (Scratch.Place place = scratch.newPlace()) {
            try (var output = new FileOutputStream(place.path().toFile())) {
                output.write(contents);
                output.getFD().sync();
            }
            Disk.move(place.path(), pathOf(name));
        }
        names.add(name);
    }

    @Override
    public byte[] read(LoadFile.Name name) throws IOException {
        try (var input = new FileInputStream(pathOf(name).toFile())) {
            return input.readAllBytes();
        }
    }

    @Override
    public void delete(LoadFile.Name name) throws IOException {
        Files.deleteIfExists(pathOf(name));
        names.remove(name);
    }

    @Override
    public List<LoadFile.Name> names() {
        return List.copyOf(names);
    }

    private Path pathOf(LoadFile.Name name) {
        return folder.resolve(name.load() + "-" + name.number());
    }
}
