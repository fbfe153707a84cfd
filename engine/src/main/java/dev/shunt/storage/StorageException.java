package dev.shunt.storage;

/** A shard's state could not be read or written: it was closed or is damaged, or its disk failed. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean damage;

    public StorageException(String message) {
        this(message, null, false);
    }

    public StorageException(String message, Throwable cause, boolean damage) {
        super(message, cause);
        this.damage = damage;
    }

    /** Whether stored bytes are wrong or missing, as opposed to a passing trouble such as a full disk. */
    public boolean isDamage() {
        return damage;
    }
}
