package dev.shunt.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Timeline.Kind;
import dev.shunt.change.Timeline.Span;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TimelineTest {
    @Test
    void whatRunsBesideTheBuildCountsOnlyOnceTheBuildHasEnded() {
        var timeline = new Timeline(List.of(
                span(Kind.PLANNING, 0, 100),
                span(Kind.REHEARSAL, 100, 700),
                span(Kind.BACKFILL, 100, 600),
                span(Kind.BACKFILL, 300, 900),
                span(Kind.CHECKPOINT, 900, 1_000),
                span(Kind.CHECK, 900, 1_250)));

        assertThat(TimelineText.waits(timeline))
                .isEqualTo("planning 0.10 s, backfill 0.80 s, checkpoint 0.10 s, check 0.25 s");
    }

    private static Span span(Kind kind, long from, long to) {
        return new Span(kind, from, to - from, Optional.empty());
    }
}
