package dev.shunt.sql;

/** Is told about how much of a node's heap a graph's definitions will take, and stops the binding by throwing. */
public interface BindingMeter {
    BindingMeter NONE = new BindingMeter() {
        @Override
        public long bound(int columns, long reservedEarlier) {
            return reservedEarlier;
        }

        @Override
        public void constants(String definition, long bytes) {}

        @Override
        public boolean isNew(String definition) {
            return false;
        }
    };

    /**
     * A view has been bound, or one column of a table. Gives the bytes that this reserved. For a view that is not bound again
     * they are passed back, so that it counts for as much as it would in a restore.
     */
    long bound(int columns, long reservedEarlier);

    /** What one copy of its long constants comes to so far, or of its default. */
    void constants(String definition, long bytes);

    /** Whether the definition of that name is known to be neither live nor from a backup. */
    boolean isNew(String definition);
}
