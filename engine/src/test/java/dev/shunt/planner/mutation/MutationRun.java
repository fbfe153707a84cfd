package dev.shunt.planner.mutation;

import dev.shunt.planner.EditChain;
import dev.shunt.planner.Refusal;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Tries each mutant on the tests' chains of edits and then on random ones, until one gives wrong rows. */
public final class MutationRun {
    private static final Path FOLDER = Path.of("target/premises");

    /** Once a mutant has cost this much, it is tried on only every fourth chain that reaches it, then on every 16th, and so on. */
    private static final int PATIENCE = 200;

    private final List<Tally> tallies;

    private MutationRun(List<Mutant> mutants) {
        tallies = mutants.stream().map(Tally::new).toList();
    }

    public static void run(List<Mutant> mutants, int firstSeed, int seeds)
            throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(FOLDER);
        var run = new MutationRun(mutants);
        var tasks = new ArrayList<Callable<List<Mutant>>>();
        EditChain.witnesses().forEach(chain -> tasks.add(() -> run.wrongOn(chain)));

        EditChain.ofOtherTests().forEach(chain -> tasks.addFirst(() -> run.wrongOn(chain)));
        for (int i = 0; i < seeds; i++) {
            int seed = firstSeed + i;
            tasks.add(() -> run.search(seed));
        }
        try (ExecutorService threads =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            int done = 0;
            for (Future<List<Mutant>> task : tasks.stream().map(threads::submit).toList()) {
                task.get();
                if (++done % 50 == 0 || done == tasks.size()) {
                    run.report(done);
                }
            }
        }
    }

    /** Keeps a random chain if it is the first witness of some mutants. */
    private List<Mutant> search(int seed) throws IOException {
        String text = RandomChains.draw(seed);
        List<Mutant> wrong = wrongOn(EditChain.parse(text));
        if (!wrong.isEmpty()) {
            Files.writeString(
                    FOLDER.resolve("found.txt"), "\n== " + text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
        return wrong;
    }

    private List<Mutant> wrongOn(EditChain chain) {
        try {
            var trial = new Trial(chain);
            if (trial.fault().orElse(null) instanceof String fault) {
                System.out.printf("With nothing forced, in %s: %s%n", chain, fault);
                return List.of();
            }
            return trial.effectiveMutants()
                    .filter(mutant -> tallies.get(mutant).wantsTrial(chain)
                            && tallies.get(mutant)
                                    .add(
                                            trial.effectOf(
                                                    mutant,
                                                    tallies.get(mutant).mutant.changesForms()),
                                            chain))
                    .mapToObj(mutant -> tallies.get(mutant).mutant)
                    .toList();
        } catch (SqlException | Refusal invalid) {
            System.out.printf("Skipped %s: %s%n", chain, invalid.getMessage());
        } catch (RuntimeException failure) {
            System.out.printf("With nothing forced, in %s: %s%n", chain, failure);
        }
        return List.of();
    }

    private void report(int chains) throws IOException {
        Files.write(
                FOLDER.resolve("mutants.tsv"), tallies.stream().map(Tally::line).toList());
        var counts = new TreeMap<String, Integer>();
        tallies.forEach(tally -> counts.merge(tally.verdict(), 1, Integer::sum));
        System.out.printf("After %d chains: %s%n", chains, counts);
    }

    /** What one mutant has done so far. */
    private static final class Tally {
        private final Mutant mutant;
        private final TreeMap<Effect, Integer> effects = new TreeMap<>();
        private String example = "";
        private int reached;
        private int cost;

        Tally(Mutant mutant) {
            this.mutant = mutant;
        }

        /** A witness is always tried on the classes that it names. */
        synchronized boolean wantsTrial(EditChain chain) {
            return !effects.containsKey(Effect.WRONG_ROWS)
                    && (chain.title().contains(mutant.className())
                            || reached++ % (1 << Math.min(20, 2 * (cost / PATIENCE))) == 0);
        }

        /** True if this is its first witness. */
        synchronized boolean add(Effect effect, EditChain chain) {
            // Carrying a plan out costs far more than making it, but a cheaper one is the likeliest to be wrong next
            // time.
            cost += switch (effect) {
                case SAME_PLAN -> 1;
                case CHEAPER -> 3;
                case COSTLIER, NO_PLAN, OTHER_PLAN, ENGINE_FAILS, WRONG_ROWS -> 20;
            };
            if (effects.ceilingKey(effect) == null) {
                example = chain.title();
            }
            return effects.merge(effect, 1, Integer::sum) == 1 && effect == Effect.WRONG_ROWS;
        }

        synchronized String verdict() {
            return effects.isEmpty() ? "NOT_REACHED" : effects.lastKey().name();
        }

        synchronized String line() {
            return String.join("\t", mutant.toString(), verdict(), effects.toString(), example);
        }
    }
}
