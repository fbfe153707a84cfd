package dev.shunt.planner.form;

import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A text such as {@code user_id || '-' || session_no}, from which its two parts can be read back.
 *
 * <p>Safety: the number is all the digits at the end, since it has no sign and the separator ends in no digit. What is left is the owner.
 * If that is NULL, so is the whole.
 */
record SessionKey(Term owner, Term number) {
    /** {@code isCounter} tells the integers that are never NULL or negative. */
    static Optional<SessionKey> of(Term key, Predicate<Term> isCounter) {
        List<Term> pieces = piecesOf(key).dropWhile(SessionKey::isText).toList();
        if (pieces.size() != 3 || !isText(pieces.get(1))) {
            return Optional.empty();
        }
        String separator = (String) ((Term.Literal) pieces.get(1)).constant().value();
        Term owner = beforeCast(pieces.getFirst());
        Term number = beforeCast(pieces.getLast());
        Type.Kind kind = owner.type().kind();
        return !separator.isEmpty()
                        && !Character.isDigit(separator.charAt(separator.length() - 1))
                        && (kind.integral()
                                || kind == Type.Kind.UUID
                                || kind == Type.Kind.TEXT
                                || kind == Type.Kind.VARCHAR)
                        && number.type().kind().integral()
                        && isCounter.test(number)
                ? Optional.of(new SessionKey(owner, number))
                : Optional.empty();
    }

    private static Stream<Term> piecesOf(Term text) {
        return text instanceof Term.Call call && call.function() == Function.CONCATENATE
                ? call.arguments().stream().flatMap(SessionKey::piecesOf)
                : Stream.of(text);
    }

    private static boolean isText(Term piece) {
        return piece instanceof Term.Literal literal && literal.constant().value() instanceof String;
    }

    private static Term beforeCast(Term piece) {
        return piece instanceof Term.Call call
                        && call.function() == Function.CAST
                        && call.type().equals(Type.TEXT)
                ? call.argument(0)
                : piece;
    }
}
