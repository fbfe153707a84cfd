package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall.Kind;
import dev.shunt.value.Type;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The names and types of the aggregate functions. */
final class Aggregates {
    private static final Map<String, Kind> KINDS = Map.of(
            "count", Kind.COUNT,
            "sum", Kind.SUM,
            "avg", Kind.AVG,
            "min", Kind.MIN,
            "max", Kind.MAX,
            "bool_and", Kind.BOOL_AND,
            "every", Kind.BOOL_AND,
            "bool_or", Kind.BOOL_OR);

    private Aggregates() {}

    static Optional<Kind> named(String name) {
        return Optional.ofNullable(KINDS.get(name));
    }

    /** The type that an untyped argument is taken for. */
    static Type typeOfLiteral(Kind kind) {
        return kind == Kind.BOOL_AND || kind == Kind.BOOL_OR ? Type.BOOLEAN : Type.TEXT;
    }

    /** Empty if the function does not take that type. */
    static Optional<Type> resultType(Kind kind, Type argument) {
        return switch (kind) {
            case COUNT -> Optional.of(Type.BIGINT);
            case SUM -> sumType(argument, Type.BIGINT);
            case AVG -> sumType(argument, Type.NUMERIC);
            case MIN, MAX ->
                Set.of(Type.Kind.BOOLEAN, Type.Kind.UUID, Type.Kind.JSON, Type.Kind.JSONB)
                                .contains(argument.kind())
                        ? Optional.empty()
                        : Optional.of(argument.kind() == Type.Kind.VARCHAR ? Type.TEXT : Type.of(argument.kind()));
            case BOOL_AND, BOOL_OR -> Optional.of(argument).filter(Type.BOOLEAN::equals);
        };
    }

    private static Optional<Type> sumType(Type argument, Type ofSmallIntegers) {
        return switch (argument.kind()) {
            case SMALLINT, INT -> Optional.of(ofSmallIntegers);
            case BIGINT, NUMERIC -> Optional.of(Type.NUMERIC);
            case DOUBLE, INTERVAL -> Optional.of(argument);
            default -> Optional.empty();
        };
    }
}
