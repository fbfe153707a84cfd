package dev.shunt.sources.postgres;

import dev.shunt.session.syntax.Text;
import java.util.BitSet;

/** A row as the server sends it: a text or null for each column, but nothing for large values that an update kept. */
final class Tuple {
    private final String[] texts;
    private final BitSet unchanged;

    Tuple(String[] texts, BitSet unchanged) {
        this.texts = texts;
        this.unchanged = unchanged;
    }

    /** The server escapes every tab and line break in a value, and ends the line with a line feed. */
    static Tuple ofCopyLine(byte[] line, int width) {
        var texts = new String[width];
        int start = 0;
        for (int column = 0; column < width; column++) {
            int end = start;
            while (line[end] != '\t' && line[end] != '\n') {
                end++;
            }
            boolean isNull = end - start == 2 && line[start] == '\\' && line[start + 1] == 'N';
            texts[column] = isNull ? null : Text.unescape(line, start, end);
            start = end + 1;
        }
        return new Tuple(texts, new BitSet(0));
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
