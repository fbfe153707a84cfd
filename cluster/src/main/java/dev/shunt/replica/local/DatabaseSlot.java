package dev.shunt.replica.local;

import dev.shunt.replica.files.Disk;
import dev.shunt.replica.files.Scratch;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.ShardDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's database, if it has one. Each that replaces another gets a higher number, so that after a crash in
 * between the right one is known. A damaged one is not used, but its files stay until it is replaced: they may be the
 * last copy, and the error may pass. For one thread at a time, but for {@link #isDamaged}.
 */
final class DatabaseSlot {
    private static final Logger LOG = LoggerFactory.getLogger(DatabaseSlot.class);
    private static final String PREFIX = "db-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "\\d{1,18}");

    private final Path folder;
    private final Resources resources;
    private final Runnable onDamage;
    /** Null while there is none, or it could not be opened. */
    private ShardDatabase database;
    /** Whether the last attempt to open it failed for a reason that may pass, such as a full disk. */
    private boolean openingFailed;
    /** Belongs to one opening, so that a late report cannot condemn the database that came after. */
    private volatile AtomicBoolean damaged = new AtomicBoolean();

    /** {@code onDamage} runs on whichever thread finds it. */
    DatabaseSlot(Path folder, Resources resources, Runnable onDamage) {
        this.folder = folder;
        this.resources = resources;
        this.onDamage = onDamage;
    }

    boolean isDamaged() {
        return damaged.get();
    }

    /** Whether there may be a sound database on disk that could not be opened. It holds nothing until it is. */
    boolean awaitsOpening() {
        return openingFailed && database == null && !isDamaged();
    }

    CheckpointId checkpoint() {
        return database == null ? CheckpointId.ORIGIN : database.checkpoint();
    }

    /** Opens the newest database on disk, if there is one, and it is neither open nor known to be damaged. */
    void open() throws IOException {
        if (database == null && !isDamaged()) {
            open(false);
        }
    }

    /** Uses a damaged database again if all of it can now be read. */
    void retry() throws IOException {
        close();
        open(true);
    }

    private void open(boolean verify) throws IOException {
        openingFailed = true;
        openNewest(verify);
        openingFailed = false;
    }

    private void openNewest(boolean verify) throws IOException {
        List<Path> found = onDisk();
        if (found.isEmpty()) {
            return;
        }
        // What goes wrong before the database is in use is thrown, and need not be reported.
        AtomicBoolean flag = new AtomicBoolean(true);
        try {
            database = ShardDatabase.open(resources.rocks(), found.getLast(), failure -> report(flag, failure));
            if (verify) {
                database.verify();
            }
        } catch (StorageException e) {
            close();
            if (!e.isDamage()) {
                throw e;
            }
            report(damaged, e);
            return;
        }
        flag.set(false);
        damaged = flag;
        for (Path replaced : found.subList(0, found.size() - 1)) {
            resources.scratch().discard(replaced);
        }
    }

    private void report(AtomicBoolean flag, StorageException failure) {
        if (!flag.getAndSet(true)) {
            LOG.error("The replica is damaged. It is kept, but not used. {}", failure.getMessage());
            onDamage.run();
        }
    }

    /** The database, which is created empty if there is none. */
    ShardDatabase get() throws IOException {
        open();
        if (isDamaged()) {
            throw new StorageException("The replica in " + folder + " is damaged", null, true);
        }
        if (database == null) {
            replaceWithEmpty();
        }
        return database;
    }

    List<Path> files() {
        return database == null ? List.of() : database.files();
    }

    /** Links the newest database's files into a new folder, as they are. It must be closed. */
    void linkInto(Path target) throws IOException {
        Files.createDirectory(target);
        for (Path file : Disk.list(onDisk().getLast())) {
            // To close another name of the lock would release it.
            if (!file.endsWith("LOCK")) {
                Files.createLink(target.resolve(file.getFileName()), file);
            }
        }
    }

    void replaceWithEmpty() throws IOException {
        try (Scratch.Place empty = resources.scratch().newPlace()) {
            ShardDatabase.create(resources.rocks(), empty.path());
            replaceWith(empty.path());
        }
    }

    /** Moves a whole and flushed database in. */
    void replaceWith(Path replacement) throws IOException {
        List<Path> found = onDisk();
        Disk.createFolder(folder);
        Disk.move(replacement, folder.resolve(PREFIX + (found.isEmpty() ? 1 : number(found.getLast()) + 1)));
        close();
        open(false);
        if (database == null) {
            throw new StorageException("The new database in " + folder + " is damaged");
        }
    }

    void discard() throws IOException {
        close();
        for (Path path : onDisk()) {
            resources.scratch().discard(path);
        }
        forgetDamage();
    }

    void close() {
        if (database != null) {
            database.close();
            database = null;
        }
    }

    /** For once the files are gone. */
    void forgetDamage() {
        damaged = new AtomicBoolean();
    }

    private List<Path> onDisk() throws IOException {
        List<Path> found = new ArrayList<>(Files.isDirectory(folder) ? Disk.list(folder) : List.of());
        found.removeIf(path -> !NAME.matcher(path.getFileName().toString()).matches());
        found.sort(Comparator.comparingLong(DatabaseSlot::number));
        return found;
    }

    private static long number(Path path) {
        return Long.parseLong(path.getFileName().toString().substring(PREFIX.length()));
    }
}
