package dev.shunt.console.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SketchTest {
    @Test
    void linksThatCrossTooManyLayersAreRefused() {
        int boxes = 1_500;
        var links = new ArrayList<Sketch.Link>();
        for (int box = 1; box < boxes; box++) {
            links.add(new Sketch.Link(box - 1, box));
            links.add(new Sketch.Link(0, box));
        }
        assertThatThrownBy(() -> new Sketch(Collections.nCopies(boxes, 50), 20, links))
                .hasMessageContaining("layers");
    }
}
