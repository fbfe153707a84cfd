package dev.shunt.workload;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;

/** Picks among a few options in proportion to their weights. */
final class WeightedChoice<T> {
    private final List<T> options = new ArrayList<>();
    private final DoubleArrayList starts = new DoubleArrayList();
    private double total;

    void add(T option, double weight) {
        if (weight > 0) {
            options.add(option);
            starts.add(total);
            total += weight;
        }
    }

    T at(double uniform) {
        int chosen = 0;
        while (chosen + 1 < starts.size() && starts.getDouble(chosen + 1) <= uniform * total) {
            chosen++;
        }
        return options.get(chosen);
    }
}
