package dev.shunt.session.bind;

import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Typing;
import dev.shunt.session.syntax.Lexer;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.List;

/** Reads the literals and parameters of a {@link LiteralWriteBinder}, also as drivers spell them: {@code ('1'::int4)}. */
final class LiteralOperands {
    private static final int MAX_PARAMETER_DIGITS = 5;
    private static final int MAX_PARAMETERS = 65_535;

    private final Lexer lexer;
    private final Typing typing;
    private final List<Type> declared;
    private final List<Type> parameterTypes;

    LiteralOperands(Lexer lexer, Typing typing, List<Type> declared) {
        this.lexer = lexer;
        this.typing = typing;
        this.declared = declared;
        this.parameterTypes = new ArrayList<>(declared);
    }

    List<Type> parameterTypes() {
        lexer.require(!parameterTypes.contains(Type.UNKNOWN));
        return List.copyOf(parameterTypes);
    }

    Expression assignedTo(Type column) {
        if (readsAsItsText(column) && !lexer.touches(':')) {
            return new Expression.Constant(ValueText.parse(lexer.take(), column, typing.literalZone()), column);
        }
        return typing.assign(operand(Type.of(column.kind())), column);
    }

    Expression comparedTo(Type column) {
        return operand(column.kind() == Type.Kind.VARCHAR ? Type.TEXT : Type.of(column.kind()));
    }

    /** Whether parsing the token as the column's type equals giving it its own type and then casting. */
    private boolean readsAsItsText(Type column) {
        return switch (column.kind()) {
            case SMALLINT, INT, BIGINT -> lexer.atString() || lexer.atInteger();
            case NUMERIC, DOUBLE -> lexer.atString() || lexer.atNumber();
            default -> lexer.atString();
        };
    }

    private Expression operand(Type inferred) {
        boolean wrapped = lexer.accept('(');
        Expression operand = lexer.token() == TokenKind.PLACEHOLDER ? parameter(inferred) : literal();
        lexer.require(!wrapped || lexer.accept(')'));
        return operand;
    }

    private Expression parameter(Type inferred) {
        String digits = lexer.take();
        lexer.require(digits.length() <= MAX_PARAMETER_DIGITS);
        int index = Integer.parseInt(digits) - 1;
        lexer.require(index >= 0 && index < MAX_PARAMETERS);
        while (parameterTypes.size() <= index) {
            parameterTypes.add(Type.UNKNOWN);
        }
        if (index >= declared.size() || declared.get(index).equals(Type.UNKNOWN)) {
            Type earlier = parameterTypes.set(index, inferred);
            lexer.require(earlier.equals(Type.UNKNOWN) || earlier.equals(inferred));
        }
        return new Expression.Parameter(index, parameterTypes.get(index));
    }

    private Expression literal() {
        if (lexer.atString()) {
            return withCast(new Expression.Constant(lexer.take(), Type.UNKNOWN));
        } else if (lexer.accept("null")) {
            return withCast(new Expression.Constant(null, Type.UNKNOWN));
        } else if (lexer.at("true") || lexer.at("false")) {
            return new Expression.Constant(lexer.take().equals("true"), Type.BOOLEAN);
        } else if (lexer.at("date") || lexer.at("timestamp")) {
            Type type = typeName();
            lexer.require(lexer.atString());
            return typing.cast(new Expression.Constant(lexer.take(), Type.UNKNOWN), type);
        }
        return number();
    }

    private Expression withCast(Expression literal) {
        return lexer.accept("::") ? typing.cast(literal, typeName()) : literal;
    }

    private Type typeName() {
        lexer.require(lexer.token() == TokenKind.WORD);
        // The parser knows their default length.
        lexer.require(!lexer.at("char") && !lexer.at("character"));
        String name = lexer.take();
        return Calls.typeNamed(name.equals("double") && lexer.accept("precision") ? "float8" : name, List.of())
                .orElseThrow(lexer::unexpected);
    }

    private Expression number() {
        String sign = lexer.accept('-') ? "-" : "";
        boolean whole = lexer.atInteger();
        lexer.require(lexer.atNumber());
        String text = sign + lexer.take();
        if (!whole) {
            return new Expression.Constant(ValueText.parse(text, Type.NUMERIC), Type.NUMERIC);
        }
        long value = (Long) ValueText.parse(text, Type.BIGINT);
        return new Expression.Constant(value, value == (int) value ? Type.INT : Type.BIGINT);
    }
}
