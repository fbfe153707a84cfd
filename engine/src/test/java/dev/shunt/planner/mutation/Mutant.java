package dev.shunt.planner.mutation;

/**
 * One condition of the planner, forced one way.
 *
 * @param file such as {@code reuse/RollUp.java}
 * @param place counts the conditions of its line, from 1
 * @param forced what it is made to do. The code below an {@code if} runs when its condition does not jump
 */
public record Mutant(String file, int line, int place, String forced) {
    public String className() {
        return file.replaceAll(".*/|\\.java", "");
    }

    public boolean changesForms() {
        return !file.matches("(reuse|layout|wiring)/.*");
    }

    @Override
    public String toString() {
        return "%s:%d#%d %s".formatted(file, line, place, forced);
    }
}
