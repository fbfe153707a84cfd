package dev.shunt.referee;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;

/** Broken promises are wrong; missed limits on cost or time are shortfalls. */
final class Findings {
    interface Task {
        void run() throws Exception;
    }

    final Set<String> wrong = Collections.synchronizedSet(new LinkedHashSet<>());
    final Set<String> shortfalls = Collections.synchronizedSet(new LinkedHashSet<>());

    void wrong(String what) {
        if (wrong.add(what)) System.out.println("WRONG: " + what);
    }

    void shortfall(String what) {
        if (shortfalls.add(what)) System.out.println("SHORT: " + what);
    }

    /** Runs a task in the background; its failure fails the run. */
    Thread start(Task task) {
        return Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
            } catch (Exception e) {
                shortfall(e.toString());
            }
        });
    }
}
