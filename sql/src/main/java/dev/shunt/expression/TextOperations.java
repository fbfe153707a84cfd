package dev.shunt.expression;

import dev.shunt.expression.builtin.LikePattern;
import dev.shunt.expression.builtin.RegularExpression;
import dev.shunt.expression.builtin.Texts;
import dev.shunt.value.Supervision;
import dev.shunt.value.ValueText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Calls that work on text. */
final class TextOperations {
    private TextOperations() {}

    static Evaluator compile(Operands operands) {
        return switch (operands.call().function()) {
            case CONCATENATE -> operands.binary(Texts::concatenate);
            case LIKE -> operands.<String>prepared(1, pattern -> new LikePattern(pattern)::matches);
            case ILIKE ->
                operands.<String>prepared(1, pattern -> {
                    var lower = new LikePattern(Texts.lower(pattern));
                    return text -> lower.matches(Texts.lower(text));
                });
            case LIKE_ESCAPE -> operands.binary(LikePattern::withBackslash);
            case MATCHES -> operands.<String>prepared(1, pattern -> new RegularExpression(pattern, false)::occursIn);
            case MATCHES_IGNORING_CASE ->
                operands.<String>prepared(1, pattern -> new RegularExpression(pattern, true)::occursIn);
            case STARTS_WITH -> operands.binary((String text, String prefix) -> text.startsWith(prefix));
            case UPPER -> operands.unary(Texts::upper);
            case LOWER -> operands.unary(Texts::lower);
            case INITCAP -> operands.unary(Texts::capitalize);
            case LENGTH -> operands.unary(Texts::length);
            case OCTET_LENGTH -> operands.unary((String text) -> (long) text.getBytes(StandardCharsets.UTF_8).length);
            case SUBSTR -> operands.withDefault(3, 1L << Integer.SIZE).ternary(Texts::substring);
            case REPLACE -> operands.ternary(Texts::replace);
            case STRPOS -> operands.binary(Texts::position);
            case LEFT -> operands.binary(Texts::left);
            case RIGHT -> operands.binary(Texts::right);
            case LPAD -> operands.withDefault(3, " ").ternary(Texts::padStart);
            case RPAD -> operands.withDefault(3, " ").ternary(Texts::padEnd);
            case BTRIM -> operands.withDefault(2, " ").binary(Texts::trim);
            case LTRIM -> operands.withDefault(2, " ").binary(Texts::trimStart);
            case RTRIM -> operands.withDefault(2, " ").binary(Texts::trimEnd);
            case SPLIT_PART -> operands.ternary(Texts::splitPart);
            case REVERSE ->
                operands.unary(
                        (String text) -> new StringBuilder(text).reverse().toString());
            case REPEAT -> operands.binary(Texts::repeat);
            case TRANSLATE -> operands.ternary(Texts::translate);
            case MD5 -> operands.unary(Texts::md5);
            case ASCII -> operands.unary((String text) -> text.isEmpty() ? 0L : text.codePointAt(0));
            case CHR -> operands.unary(Texts::character);
            case CONCAT -> join(new Operands.Fixed(""), operands.evaluators());
            case CONCAT_WS -> join(operands.get(0), operands.evaluators().subList(1, operands.count()));
            default -> throw new IllegalArgumentException("Not for text: " + operands.call());
        };
    }

    private static Evaluator join(Evaluator separator, List<Evaluator> parts) {
        return row -> {
            var between = (String) separator.evaluate(row);
            var texts = new ArrayList<String>(parts.size());
            long length = 0;
            for (Evaluator part : parts) {
                Object value = part.evaluate(row);
                if (value != null) {
                    texts.add(ValueText.format(value));
                    length += between == null ? 0 : texts.getLast().length() + between.length();
                    Supervision.reserveText(texts.getLast().length());
                }
            }
            Texts.requireLength(length);
            return between == null ? null : String.join(between, texts);
        };
    }
}
