package dev.shunt.session.syntax;

import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.stream.Stream;

/** Parses what follows DECLARE, FETCH and MOVE. A cursor only goes forwards, and ends with its transaction. */
record CursorParser(Lexer lexer) {
    /** Gives the cursor's name, and stops at its query. */
    String declaration() {
        String name = lexer.name();
        while (!lexer.accept("cursor")) {
            refuse("a cursor that scrolls or is binary", "scroll", "binary");
            lexer.require(
                    lexer.accept("no")
                            ? lexer.accept("scroll")
                            : lexer.accept("insensitive") || lexer.accept("asensitive"));
        }
        refuse("a cursor WITH HOLD", "with");
        if (lexer.accept("without")) {
            lexer.expect("hold");
        }
        lexer.expect("for");
        return name;
    }

    Command fetch(boolean discards) {
        refuse(
                "going back or to a position in a cursor",
                "prior",
                "first",
                "last",
                "absolute",
                "relative",
                "backward",
                "-");
        long count = 1;
        if (!lexer.accept("next")) {
            lexer.accept("forward");
            if (lexer.accept("all")) {
                count = Long.MAX_VALUE;
            } else if (lexer.atInteger()) {
                refuse("fetching a row again", "0");
                count = (Long) ValueText.parse(lexer.take(), Type.BIGINT);
            }
        }
        if (!lexer.accept("from")) {
            lexer.accept("in");
        }
        return new Command.Fetch(lexer.name(), count, discards);
    }

    private void refuse(String feature, String... words) {
        if (Stream.of(words).anyMatch(lexer::at)) {
            throw lexer.error(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
        }
    }
}
