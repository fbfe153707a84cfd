package dev.shunt.pgwire.format;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;

/** Which of a row's or a statement's values travel as binary. One code stands for all, and none for text. */
public record Formats(List<Boolean> binary) {
    public static final Formats TEXT = new Formats(List.of());

    public boolean isBinary(int index) {
        return !binary.isEmpty() && binary.get(binary.size() == 1 ? 0 : index);
    }

    public void requireFor(int count) {
        if (binary.size() > 1 && binary.size() != count) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message has %d formats for %d values".formatted(binary.size(), count));
        }
    }
}
