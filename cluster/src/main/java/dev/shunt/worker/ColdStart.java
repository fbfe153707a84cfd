package dev.shunt.worker;

/** Readies a new process's code before it leads shards, as every view would wait for its first epoch. It belongs to the worker's loop. */
public interface ColdStart {
    boolean isOver();

    /** Begins to run this compressed {@code EngineExercise}, unless one has been begun. */
    void warmUp(byte[] exercise);

    /** The node has been given shards, ready or not. */
    void end();
}
