package dev.shunt.console.api;

import java.util.List;

/**
 * A graph to be laid out. Only the page knows how wide its labels are, so it sends the boxes.
 *
 * @param widths one for each box, in pixels
 */
record Sketch(List<Integer> widths, int height, List<Link> links) {
    private static final int MOST_BOXES = 1_500;
    private static final int MOST_LINKS = 4_000;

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
    }
}
