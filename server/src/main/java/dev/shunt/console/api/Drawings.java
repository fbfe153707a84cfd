package dev.shunt.console.api;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Lays out one graph at a time, so that however many people look, they take one core at most; and none of them twice. */
final class Drawings {
    private static final int KEPT = 16;

    private final SequencedMap<Sketch, Drawing> recent = new LinkedHashMap<>(KEPT, 1, true);

    synchronized Drawing of(Sketch sketch) {
        Drawing drawing = recent.computeIfAbsent(sketch, LayeredLayout::draw);
        if (recent.size() > KEPT) {
            recent.pollFirstEntry();
        }
        return drawing;
    }
}
