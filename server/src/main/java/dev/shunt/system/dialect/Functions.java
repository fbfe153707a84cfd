package dev.shunt.system.dialect;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** The functions that stand for SQL, from {@code functions.properties}. */
final class Functions {
    private static final int MOST_CHARACTERS_OF_ARGUMENTS = 64 << 10;
    private static final Properties BODIES = load();

    private Functions() {}

    /** The arguments must have been rewritten. Empty if there is no such function. */
    static Optional<Piece> call(String name, List<String> arguments) {
        // A body may name an argument several times, so nested calls grow exponentially.
        long characters = arguments.stream().mapToLong(String::length).sum();
        if (characters > MOST_CHARACTERS_OF_ARGUMENTS) {
            throw new SqlException(
                    SqlState.LIMIT_EXCEEDED, "the arguments of " + name + " are too large once they are written out");
        }
        Supervision.reserveText(characters);
        return Optional.ofNullable(BODIES.getProperty(name + "/" + arguments.size()))
                .map(body -> new Piece.Done(
                        "(" + Piece.join(OperandRewriter.rewrite(substitute(Piece.parse(body), arguments))) + ")"));
    }

    static boolean exists(String name) {
        return BODIES.stringPropertyNames().stream()
                .anyMatch(signature -> signature.startsWith(name + "/") || signature.startsWith(name + "_of_vector/"));
    }

    static Piece require(String name, String... arguments) {
        return call(name, List.of(arguments)).orElseThrow();
    }

    private static List<Piece> substitute(List<Piece> body, List<String> arguments) {
        return body.stream()
                .map(piece -> switch (piece) {
                    case Piece.Token token
                    when token.kind() == TokenKind.PLACEHOLDER ->
                        new Piece.Done("(" + arguments.get(Integer.parseInt(token.value()) - 1) + ")");
                    case Piece.Group group -> new Piece.Group(group.round(), substitute(group.pieces(), arguments));
                    default -> piece;
                })
                .toList();
    }

    private static Properties load() {
        try (InputStream file = Functions.class.getResourceAsStream("functions.properties")) {
            var bodies = new Properties();
            bodies.load(file);
            return bodies;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
