package dev.shunt.storage.disk;

import dev.shunt.storage.StorageException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Tells damage, which costs a replica, from troubles that pass, such as a full disk or too many open files. */
final class Failures {
    private final Path path;
    private final Consumer<StorageException> onDamage;

    Failures(Path path, Consumer<StorageException> onDamage) {
        this.path = path;
        this.onDamage = onDamage;
    }

    /** Reports the failure if it is damage, and returns the exception to throw. */
    StorageException of(String action, RocksDBException cause) {
        String message = "Cannot " + action + " " + path + ": " + cause.getMessage();
        StorageException failure = new StorageException(message, cause, isDamage(cause));
        if (failure.isDamage()) {
            onDamage.accept(failure);
        }
        return failure;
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
