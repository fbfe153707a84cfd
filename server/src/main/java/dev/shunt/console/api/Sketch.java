package dev.shunt.console.api;

import java.util.Comparator;
import java.util.List;

/**
 * A graph to be laid out. Only the page knows how wide its labels are, so it sends the boxes.
 *
 * @param widths one for each box, in pixels
 */
record Sketch(List<Integer> widths, int height, List<Link> links) {
    private static final int MOST_BOXES = 1_500;
    private static final int MOST_LINKS = 4_000;
    private static final int MOST_LAYERS_CROSSED = 20_000;

    /** Positions in {@code widths}. Inputs come first, so that there can be no cycle. */
    record Link(int from, int to) {}

    Sketch {
        widths = List.copyOf(widths);
        links = List.copyOf(links);
        if (widths.size() > MOST_BOXES || links.size() > MOST_LINKS) {
            throw new IllegalArgumentException("more than %d boxes or %d links".formatted(MOST_BOXES, MOST_LINKS));
        }
        int boxes = widths.size();
        if (links.stream().anyMatch(link -> link.from < 0 || link.from >= link.to || link.to >= boxes)) {
            throw new IllegalArgumentException("a link must lead from a box to a later one");
        }
        if (layersCrossed(boxes, links) > MOST_LAYERS_CROSSED) {
            throw new IllegalArgumentException(
                    "the links cross more than %d layers in all".formatted(MOST_LAYERS_CROSSED));
        }
    }

    /** A box's layer is its depth, and the layout makes a hidden box wherever a link passes through one. */
    private static long layersCrossed(int boxes, List<Link> links) {
        var depths = new int[boxes];
        links.stream()
                .sorted(Comparator.comparingInt(Link::from))
                .forEachOrdered(link -> depths[link.to] = Math.max(depths[link.to], depths[link.from] + 1));
        return links.stream()
                .mapToLong(link -> depths[link.to] - depths[link.from] - 1)
                .sum();
    }
}
