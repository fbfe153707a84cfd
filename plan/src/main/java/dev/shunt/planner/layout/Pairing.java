package dev.shunt.planner.layout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleBiFunction;

/**
 * Gives each of some new things the place of a live one, the most alike first. Of equally alike ones, the earlier take the earlier places.
 *
 * @param places for each new thing, or {@link #NONE}
 * @param similarity the sum over all pairs
 */
public record Pairing(List<Integer> places, double similarity) {
    public static final int NONE = -1;

    private record Pair(int wanted, int place, double similarity) {}

    /** @param similarity of a new thing and a live one, by their positions. It is negative if the one cannot take the other's place */
    public static Pairing of(int wanted, int live, ToDoubleBiFunction<Integer, Integer> similarity) {
        var pairs = new ArrayList<Pair>();
        for (int own = 0; own < wanted; own++) {
            for (int place = 0; place < live; place++) {
                pairs.add(new Pair(own, place, similarity.applyAsDouble(own, place)));
            }
        }
        pairs.sort(Comparator.comparingDouble(pair -> -pair.similarity));
        var places = new Integer[wanted];
        Arrays.fill(places, NONE);
        var taken = new BitSet();
        double sum = 0;
        for (Pair pair : pairs) {
            if (pair.similarity >= 0 && places[pair.wanted] == NONE && !taken.get(pair.place)) {
                places[pair.wanted] = pair.place;
                taken.set(pair.place);
                sum += pair.similarity;
            }
        }
        return new Pairing(List.of(places), sum);
    }

    public boolean isComplete() {
        return !places.contains(NONE);
    }
}
