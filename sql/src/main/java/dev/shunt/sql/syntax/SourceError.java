package dev.shunt.sql.syntax;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.function.Supplier;

/** An error at an offset in some text. Whoever knows the text turns that into a line or a position. */
public final class SourceError extends SqlException {
    private final int offset;

    public SourceError(int offset, SqlState state, String message) {
        super(state, message);
        this.offset = offset;
    }

    public static SourceError syntax(int offset, String message) {
        return new SourceError(offset, SqlState.SYNTAX_ERROR, message);
    }

    public static SourceError unsupported(int offset, String feature) {
        return new SourceError(offset, SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    /** Runs a step, and gives this offset to any error that has none. */
    public static <T> T at(int offset, Supplier<T> step) {
        try {
            return step.get();
        } catch (SourceError located) {
            throw located;
        } catch (SqlException error) {
            throw new SourceError(offset, error.state(), error.getMessage());
        }
    }

    public int offset() {
        return offset;
    }
}
