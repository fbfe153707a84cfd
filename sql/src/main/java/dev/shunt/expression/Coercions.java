package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.LongValues;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.TypeDescriptor;
import dev.shunt.value.TypeDescriptor.Category;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which types convert to which, and when. */
record Coercions(Zone zone, Zone literalZone, Context context) {
    /** Each context allows all that those before it allow. */
    enum Context {
        IMPLICIT,
        ASSIGNMENT,
        EXPLICIT
    }

    /** The casts between categories that go neither from text nor to it, with the least context that allows each. */
    private static final Map<List<Kind>, Context> OTHER_CASTS = Map.of(
            List.of(Kind.INT, Kind.BOOLEAN), Context.EXPLICIT,
            List.of(Kind.BOOLEAN, Kind.INT), Context.EXPLICIT,
            List.of(Kind.TIMESTAMP, Kind.TIME), Context.ASSIGNMENT,
            List.of(Kind.TIMESTAMPTZ, Kind.TIME), Context.ASSIGNMENT,
            List.of(Kind.TIME, Kind.INTERVAL), Context.IMPLICIT,
            List.of(Kind.INTERVAL, Kind.TIME), Context.ASSIGNMENT,
            List.of(Kind.JSON, Kind.JSONB), Context.ASSIGNMENT,
            List.of(Kind.JSONB, Kind.JSON), Context.ASSIGNMENT,
            List.of(Kind.JSONB, Kind.BOOLEAN), Context.EXPLICIT);

    static boolean allows(Kind from, Kind to, Context context) {
        if (from == to || from == Kind.UNKNOWN) {
            return true;
        }
        if (from.isArray() && to.isArray()) {
            return allows(from.element(), to.element(), context);
        }
        if (preferred(from) == preferred(to)) {
            // Within a category, kinds are declared from narrow to wide.
            return context != Context.IMPLICIT || from.compareTo(to) < 0 || isString(from);
        }
        if (isString(to)) {
            return context != Context.IMPLICIT;
        }
        Context least = isString(from) || (from == Kind.JSONB && to.number())
                ? Context.EXPLICIT
                : OTHER_CASTS.get(List.of(from, to));
        return least != null && context.compareTo(least) >= 0;
    }

    /** The kind that stands for its category. Overloads that take it are preferred. */
    static Kind preferred(Kind kind) {
        return switch (kind.descriptor().category()) {
            case NUMBER -> Kind.DOUBLE;
            case STRING -> Kind.TEXT;
            case MOMENT -> Kind.TIMESTAMPTZ;
            case ARRAY -> preferred(kind.element()).array().orElseThrow();
            case ALONE -> kind;
        };
    }

    static Type commonType(List<Type> types) {
        if (!types.isEmpty()
                && types.getFirst().kind() != Kind.UNKNOWN
                && Set.copyOf(types).size() == 1) {
            return types.getFirst();
        }
        Kind common = Kind.UNKNOWN;
        for (Type type : types) {
            Kind kind = type.kind();
            if (common != Kind.UNKNOWN && kind != Kind.UNKNOWN && preferred(kind) != preferred(common)) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "types " + Type.of(common).sqlName() + " and "
                                + Type.of(kind).sqlName() + " cannot be matched");
            }
            if (kind != Kind.UNKNOWN && (common == Kind.UNKNOWN || !allows(kind, common, Context.IMPLICIT))) {
                common = kind;
            }
        }
        return common == Kind.UNKNOWN ? Type.TEXT : Type.of(common);
    }

    Expression coerce(Expression value, Type type) {
        Type from = value.type();
        if (from.equals(type)) {
            return value;
        }
        if (!allows(from.kind(), type.kind(), context)) {
            throw refusal(from.unconstrained(), type.unconstrained());
        }
        if (from.kind() == Kind.UNKNOWN) {
            return coerce(typed(value, type.unconstrained()), type);
        }
        return (from.kind().element() == Kind.TIMESTAMPTZ) == (type.kind().element() == Kind.TIMESTAMPTZ)
                ? convert(value, type)
                : acrossZone(value, type);
    }

    private static boolean isString(Kind kind) {
        return kind.descriptor().category() == Category.STRING;
    }

    /** Between an instant and a date or time, the way leads through the local timestamp. */
    private Expression acrossZone(Expression value, Type type) {
        Kind other = value.type().kind() == Kind.TIMESTAMPTZ
                ? type.kind()
                : value.type().kind();
        if (other == Kind.DATE || other == Kind.TIME) {
            return value.type().kind() == Kind.TIMESTAMPTZ
                    ? convert(inZone(value, Type.TIMESTAMP), type)
                    : convert(inZone(convert(value, Type.TIMESTAMP), Type.TIMESTAMPTZ), type);
        }
        return convert(inZone(value, type.unconstrained()), type);
    }

    private Expression inZone(Expression value, Type type) {
        return folded(zoneCall(value, type));
    }

    private Call zoneCall(Expression value, Type type) {
        return zone.isUtc()
                ? new Call(Function.CAST, List.of(value), type)
                : new Call(Function.CAST_IN_ZONE, List.of(value, new Constant(zone.name(), Type.TEXT)), type);
    }

    private Expression convert(Expression value, Type type) {
        boolean checksLength = context != Context.EXPLICIT
                && type.kind().descriptor().modifier() == TypeDescriptor.Modifier.LENGTH
                && type.precision() != Type.UNCONSTRAINED;
        return value.type().equals(type)
                ? value
                : folded(new Call(checksLength ? Function.ASSIGN : Function.CAST, List.of(value), type));
    }

    private static Expression folded(Call cast) {
        if (!(cast.argument(0) instanceof Constant given) || !(Expressions.fold(cast) instanceof Constant result)) {
            return cast;
        }
        // Padding can make a short literal long, and a statement may have many.
        Supervision.hold(Character.BYTES * (LongValues.bytesOf(result.value()) - LongValues.bytesOf(given.value())));
        return result;
    }

    private Expression typed(Expression unknown, Type type) {
        return switch (unknown) {
            case Constant literal -> new Constant(ValueText.parse((String) literal.value(), type, literalZone), type);
            case Parameter parameter -> new Parameter(parameter.index(), type);
            case Column _, Call _ ->
                type.kind().element() == Kind.TIMESTAMPTZ
                        ? zoneCall(unknown, type)
                        : new Call(Function.CAST, List.of(unknown), type);
        };
    }

    private SqlException refusal(Type from, Type to) {
        return context == Context.EXPLICIT
                ? new SqlException(SqlState.CANNOT_COERCE, "cannot cast type " + from.sqlName() + " to " + to.sqlName())
                : new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "expected type " + to.sqlName() + ", but the expression is of type " + from.sqlName());
    }
}
