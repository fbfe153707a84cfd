package dev.shunt.workload;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Picks among options in proportion to their weights. */
final class WeightedChoice<T> {
    private final NavigableMap<Double, T> byStart = new TreeMap<>();
    private double total;

    void add(T option, double weight) {
        if (weight > 0) {
            byStart.put(total, option);
            total += weight;
        }
    }

    T at(double uniform) {
        return byStart.floorEntry(uniform * total).getValue();
    }
}
