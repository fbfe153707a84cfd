package dev.shunt.storage.run;

import java.util.List;

/** The entries of several cursors. Where they share a key, the earliest in the list hides the others. */
public final class MergeCursor extends Cursor {
    private final Cursor[] sources;
    /** The sources that have an entry, by key and then by age. There are too few for a heap to pay. */
    private final int[] order;

    private int active;
    private boolean started;

    private MergeCursor(List<Cursor> newestFirst) {
        sources = newestFirst.toArray(new Cursor[0]);
        order = new int[sources.length];
    }

    public static Cursor of(List<Cursor> newestFirst) {
        return newestFirst.size() == 1 ? newestFirst.getFirst() : new MergeCursor(newestFirst);
    }

    @Override
    public boolean next() {
        if (started) {
            while (active > 1 && sources[order[1]].compareKey(sources[order[0]]) == 0) {
                advance(1);
            }
            advance(0);
        } else {
            start();
        }
        if (active == 0) {
            return false;
        }
        Cursor least = sources[order[0]];
        show(least, 0, least.deleted());
        return true;
    }

    private void start() {
        started = true;
        for (int source = 0; source < sources.length; source++) {
            if (sources[source].next()) {
                int place = active++;
                for (; place > 0 && precedes(source, order[place - 1]); place--) {
                    order[place] = order[place - 1];
                }
                order[place] = source;
            }
        }
    }

    private void advance(int from) {
        int source = order[from];
        if (!sources[source].next()) {
            active--;
            System.arraycopy(order, from + 1, order, from, active - from);
            return;
        }
        int place = from;
        for (; place + 1 < active && precedes(order[place + 1], source); place++) {
            order[place] = order[place + 1];
        }
        order[place] = source;
    }

    private boolean precedes(int left, int right) {
        int comparison = sources[left].compareKey(sources[right]);
        return comparison < 0 || (comparison == 0 && left < right);
    }

    @Override
    public void close() {
        for (Cursor source : sources) {
            source.close();
        }
    }
}
