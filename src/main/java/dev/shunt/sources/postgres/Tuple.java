package dev.shunt.sources.postgres;

import java.util.BitSet;

/** A row as the server sends it: a text or null for each column, but nothing for large values that an update kept. */
final class Tuple {
    private final String[] texts;
    private final BitSet unchanged;

    Tuple(String[] texts) {
        this(texts, new BitSet(0));
    }

    Tuple(String[] texts, BitSet unchanged) {
        this.texts = texts;
        this.unchanged = unchanged;
    }

    String text(int column) {
        return texts[column];
    }

    boolean isUnchanged(int column) {
        return unchanged.get(column);
    }

    /** Takes the unchanged values that the old row has. Such a value is never NULL, so a null there is one not sent. */
    Tuple completedFrom(Tuple old) {
        var completed = new Tuple(texts.clone(), (BitSet) unchanged.clone());
        unchanged.stream().filter(column -> old.texts[column] != null).forEach(column -> {
            completed.texts[column] = old.texts[column];
            completed.unchanged.clear(column);
        });
        return completed;
    }
}
