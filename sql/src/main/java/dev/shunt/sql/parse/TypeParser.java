package dev.shunt.sql.parse;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import java.util.List;
import java.util.Set;

/** Parses the names of types, and literals that start with one. */
final class TypeParser {
    private static final Set<String> INTERVAL_FIELDS = Keywords.words("year month day hour minute second");
    private static final Set<String> NAME_CONTINUATIONS = Keywords.words("precision varying without with time zone");
    private static final Set<String> TYPES_WITH_MORE_WORDS =
            Keywords.words("double character char varchar timestamp timestamptz time numeric decimal");
    private static final int MAX_REAL_BITS = 24;

    private TypeParser() {}

    /** An array's name ends in {@code []}. A size within the brackets means nothing, as in PostgreSQL. */
    static TypeName type(Tokens tokens) {
        TypeName type = scalarType(tokens);
        boolean array = tokens.accept("array");
        while (tokens.accept("[")) {
            if (!tokens.sees("]")) {
                modifier(tokens);
            }
            tokens.expect("]");
            array = true;
        }
        boolean bareChar = type.name().equals("char");
        List<Integer> modifiers = bareChar && type.modifiers().isEmpty() ? List.of(1) : type.modifiers();
        return new TypeName(type.offset(), (bareChar ? "bpchar" : type.name()) + (array ? "[]" : ""), modifiers);
    }

    private static TypeName scalarType(Tokens tokens) {
        int offset = tokens.offset();
        tokens.accept("pg_catalog", ".");
        String name = catalogName(tokens);
        List<Integer> modifiers = tokens.sees("(") ? tokens.parenthesizedList(() -> modifier(tokens)) : List.of();
        if (name.equals("timestamp") || name.equals("time")) {
            name += tokens.accept("with", "time", "zone") ? "tz" : "";
            tokens.accept("without", "time", "zone");
        }

        if (name.equals("interval") && tokens.seesAny(INTERVAL_FIELDS)) {
            throw SourceError.unsupported(offset, "an INTERVAL type with fields");
        }
        if (name.equals("float")) {
            boolean narrow = !modifiers.isEmpty() && modifiers.getFirst() <= MAX_REAL_BITS;
            return new TypeName(offset, narrow ? "float4" : "float8", List.of());
        }
        return new TypeName(offset, name, modifiers);
    }

    private static String catalogName(Tokens tokens) {
        if (tokens.accept("double", "precision")) {
            return "float8";
        }
        String word = tokens.name().text();
        return switch (word) {
            case "smallint" -> "int2";
            case "int", "integer" -> "int4";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "decimal", "dec" -> "numeric";
            case "boolean" -> "bool";
            case "character", "char" -> tokens.accept("varying") ? "varchar" : "char";
            default -> word;
        };
    }

    private static int modifier(Tokens tokens) {
        int sign = tokens.accept("-") ? -1 : 1;
        if (!tokens.peek().text().matches("[0-9]{1,9}")) {
            throw tokens.unexpected();
        }
        return sign * Integer.parseInt(tokens.next(TokenKind.NUMBER).text());
    }

    /** Whether a type and then a string come next, as in {@code DATE '2024-01-31'}. */
    static boolean seesTypedLiteral(Tokens tokens) {
        int ahead = 1;
        if (tokens.seesAny(TYPES_WITH_MORE_WORDS)) {
            while (continuesType(tokens.peek(ahead))) {
                ahead++;
            }
        }
        return tokens.peek().isName()
                && tokens.peek(ahead).kind() == TokenKind.STRING
                && !tokens.peek(ahead - 1).is(",")
                && !tokens.peek(ahead - 1).is("(");
    }

    private static boolean continuesType(Token token) {
        return switch (token.kind()) {
            case WORD -> NAME_CONTINUATIONS.contains(token.text());
            case PUNCTUATION -> token.is("(") || token.is(",") || token.is(")");
            case NUMBER -> true;
            case QUOTED_NAME, STRING, PLACEHOLDER, OPERATOR, END -> false;
        };
    }

    static Expr typedLiteral(Tokens tokens) {
        TypeName written = scalarType(tokens);
        // Before a literal, CHAR without a length is not CHAR(1).
        TypeName type =
                written.name().equals("char") ? new TypeName(written.offset(), "bpchar", written.modifiers()) : written;
        Token literal = tokens.next(TokenKind.STRING);
        String text = literal.text();
        if (type.name().equals("interval") && tokens.seesAny(INTERVAL_FIELDS)) {
            String field = tokens.next().text();
            String amount = field.equals("second") ? "[+-]?[0-9]+(\\.[0-9]+)?" : "[+-]?[0-9]+";
            if (!text.strip().matches(amount) || tokens.sees("to") || tokens.sees("(")) {
                throw SourceError.unsupported(
                        type.offset(), "an INTERVAL with fields, other than a number and one field,");
            }
            text += " " + field;
        }
        return new Expr.Cast(literal.start(), new Expr.Text(literal.start(), text), type);
    }
}
