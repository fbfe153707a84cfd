package dev.shunt.session.syntax;

import dev.shunt.sql.LocatedException;
import java.util.function.ObjIntConsumer;

/** A part of the text that a client sent. It keeps the whole, because errors give positions in the whole. */
public record Span(String script, int start, int end) {
    public static Span of(String script) {
        return new Span(script, 0, script.length());
    }

    public int length() {
        return end - start;
    }

    public String text() {
        return script.substring(start, end);
    }

    /** Takes an error that was located in {@link #text()} and locates it in the whole. */
    public LocatedException relocate(LocatedException error) {
        return new LocatedException(
                error.state(), error.getMessage(), script.codePointCount(0, start) + error.position());
    }

    /** The statements between semicolons, without the empty ones, each with its number of tokens. */
    public void forEachStatement(ObjIntConsumer<Span> action) {
        var lexer = new Lexer(this);
        while (!lexer.atEnd()) {
            if (lexer.accept(';')) {
                continue;
            }
            int first = lexer.start();
            int tokens = 0;
            for (; !lexer.atEnd() && !lexer.at(';'); lexer.advance()) {
                tokens++;
            }
            action.accept(new Span(script, first, lexer.start()), tokens);
        }
    }
}
