package dev.shunt.audit.faults;

import dev.shunt.audit.clients.Pause;
import java.util.ArrayDeque;
import java.util.Set;

/** Many faults that last about as long as it takes to notice them, and so end in the middle of the recovery. */
record BriefFaults(Stage stage, String name) {
    private static final int FLICKERS = 12;
    private static final int STORM_FAULTS = 40;
    private static final int LONGEST_MILLIS = 4000;

    /** One at a time, so the other nodes owe full service. */
    void flicker() {
        for (int i = 0; i < FLICKERS; i++) {
            int node = stage.coordinatorOrFollower();
            stage.strike(name, Set.of(node), () -> {
                Runnable undo = harm(node);
                Pause.millis(stage.random().nextInt(LONGEST_MILLIS));
                undo.run();
            });
        }
    }

    /** Several at once, so no node owes service. Every answer must still be right. */
    void storm() {
        stage.strike(name, stage.fleet().nodes(), () -> {
            var undos = new ArrayDeque<Runnable>();
            for (int i = 0; i < STORM_FAULTS; i++) {
                undos.add(harm(stage.anyOf(stage.fleet().nodes())));
                Pause.millis(stage.random().nextInt(LONGEST_MILLIS));
                int left = stage.random().nextInt(3);
                while (undos.size() > left) {
                    undos.remove().run();
                }
                Pause.millis(stage.random().nextInt(LONGEST_MILLIS / 2));
            }
            undos.forEach(Runnable::run);
        });
    }

    private Runnable harm(int node) {
        Fleet fleet = stage.fleet();
        Set<Integer> victim = Set.of(node);
        Set<Integer> others = stage.othersThan(victim);
        int dice = stage.random().nextInt(7);
        if (dice < 2) {
            stage.recorder().announce("  kill " + node);
            fleet.kill(victim);
            return fleet::startThoseDown;
        }
        if (dice < 4) {
            stage.recorder().announce("  freeze " + node);
            fleet.freeze(node);
            return () -> fleet.wake(node);
        }
        if (dice != 4) {
            stage.recorder().announce("  mute " + node);
            fleet.cut(victim, others);
        }
        if (dice != 5) {
            stage.recorder().announce("  deafen " + node);
            fleet.cut(others, victim);
        }
        return fleet::heal;
    }
}
