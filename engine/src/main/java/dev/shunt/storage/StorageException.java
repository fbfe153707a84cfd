package dev.shunt.storage;

/** A shard's state is not here to be used: it was closed, or its replica does not hold the checkpoint. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String message) {
        super(message);
    }
}
