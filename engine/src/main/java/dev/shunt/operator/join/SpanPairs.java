package dev.shunt.operator.join;

import dev.shunt.batch.Positions;
import dev.shunt.expression.Spans;

/** Lists the pairs of a held row and a partner whose {@link Spans} meet, without going through the others. */
final class SpanPairs {
    private final long[] heldSpans;
    private final int[] starts;
    private final int[] order;
    private final KeyedRows partners;
    private final long[] partnerSpans;

    private int partner = -1;

    /** The places in {@link #order} that are left to list for that partner: of one class, and then all. */
    private int place;

    private int endOfClass;
    private int endOfGroup;

    /** Group {@code g} has the held rows that {@code order} names from {@code starts[g]} up to {@code starts[g + 1]}. Their spans ascend. */
    SpanPairs(long[] heldSpans, int[] starts, int[] order, KeyedRows partners, long[] partnerSpans) {
        this.heldSpans = heldSpans;
        this.starts = starts;
        this.order = order;
        this.partners = partners;
        this.partnerSpans = partnerSpans;
    }

    /** How many pairs are left. They cannot be listed afterwards. */
    long count() {
        long pairs = 0;
        while (advance()) {
            pairs += endOfClass - place;
            place = endOfClass;
        }
        return pairs;
    }

    /** Fills the arrays with the indexes of the next pairs, and returns their number, which is 0 only at the end. */
    int list(int[] own, int[] theirs) {
        int count = 0;
        while (count < own.length && advance()) {
            for (; place < endOfClass && count < own.length; place++) {
                own[count] = order[place];
                theirs[count++] = partner;
            }
        }
        return count;
    }

    private boolean advance() {
        while (place == endOfClass) {
            if (place < endOfGroup && heldSpans[order[place]] != SpanColumns.NONE) {
                enterClass(Spans.classOf(heldSpans[order[place]]), partnerSpans[partner]);
            } else if (partner + 1 == partners.size()) {
                return false;
            } else {
                int group = partnerSpans[++partner] == SpanColumns.NONE ? -1 : partners.keys()[partner];
                place = group < 0 ? 0 : starts[group];
                endOfClass = place;
                endOfGroup = group < 0 ? 0 : starts[group + 1];
            }
        }
        return true;
    }

    private void enterClass(int spanClass, long span) {
        long last = Spans.of(spanClass, Spans.end(span));
        if (heldSpans[order[place]] > last) {
            place = firstFrom(Spans.of(spanClass + 1, 0));
            endOfClass = place;
        } else {
            place = firstFrom(Spans.firstReaching(spanClass, Spans.start(span)));
            endOfClass = firstFrom(last + 1);
        }
    }

    private int firstFrom(long span) {
        return Positions.first(place, endOfGroup, each -> heldSpans[order[each]] >= span);
    }
}
