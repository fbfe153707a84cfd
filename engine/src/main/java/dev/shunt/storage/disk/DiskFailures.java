package dev.shunt.storage.disk;

import dev.shunt.storage.StorageException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage, which costs a replica, from troubles that pass, such as a full disk or too many open files. */
final class DiskFailures {
    private final Path path;
    private final Consumer<StorageException> onDamage;

    DiskFailures(Path path, Consumer<StorageException> onDamage) {
        this.path = path;
        this.onDamage = onDamage;
    }

    /** Reports the failure if it is damage, and returns the exception to throw. */
    StorageException of(String action, RocksDBException cause) {
        return isDamage(cause) ? damage(action, cause) : new StorageException(message(action, cause), cause, false);
    }

    /** Like {@link #of}, for a failure after which the replica cannot be trusted whatever the cause. */
    StorageException damage(String action, RocksDBException cause) {
        StorageException failure = new StorageException(message(action, cause), cause, true);
        onDamage.accept(failure);
        return failure;
    }

    private String message(String action, RocksDBException cause) {
        return "Cannot " + action + " " + path + ": " + cause.getMessage();
    }

    private static boolean isDamage(RocksDBException failure) {
        Status status = failure.getStatus();
        if (status == null) {
            return false;
        }
        String message = String.valueOf(failure.getMessage());
        return switch (status.getCode()) {
            // The last three are how a garbled or missing CURRENT file or footer shows.
            case Corruption, InvalidArgument, NotFound, NotSupported -> true;
            case IOError -> message.contains("No such file") || message.contains("Input/output error");
            default -> false;
        };
    }
}
