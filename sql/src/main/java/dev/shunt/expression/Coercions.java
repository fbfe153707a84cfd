package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.ValueText;
import java.util.List;
import java.util.Set;

/** Which types convert to which, and when. */
final class Coercions {
    /** Each context allows all that those before it allow. */
    enum Context {
        IMPLICIT,
        ASSIGNMENT,
        EXPLICIT
    }

    private Coercions() {}

    static boolean allows(Kind from, Kind to, Context context) {
        if (from == to || from == Kind.UNKNOWN) {
            return true;
        }
        if (category(from) == category(to)) {
            // Within a category, kinds are declared from narrow to wide.
            return context != Context.IMPLICIT || from.compareTo(to) < 0 || from.textual();
        }
        if (to.textual()) {
            return context != Context.IMPLICIT;
        }
        boolean flag = (from == Kind.INT && to == Kind.BOOLEAN) || (from == Kind.BOOLEAN && to == Kind.INT);
        return context == Context.EXPLICIT && (from.textual() || flag);
    }

    /** The kind that stands for a family of related ones. Overloads that take it are preferred. */
    static Kind category(Kind kind) {
        return kind.number() ? Kind.DOUBLE : kind.textual() ? Kind.TEXT : kind == Kind.DATE ? Kind.TIMESTAMP : kind;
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
            if (common != Kind.UNKNOWN && kind != Kind.UNKNOWN && category(kind) != category(common)) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "types " + Type.of(common).sqlName() + " and "
                                + Type.of(kind).sqlName() + " cannot be matched");
            }
            if (!allows(kind, common, Context.IMPLICIT)) {
                common = kind;
            }
        }
        return common == Kind.UNKNOWN ? Type.TEXT : Type.of(common);
    }

    /** Converts an argument, but leaves out a cast that would change nothing, so that a column stays a column. */
    static Expression argument(Expression value, Type type) {
        boolean asItIs = !(value instanceof Constant) && type.includes(value.type());
        return asItIs ? value : coerce(value, type, Context.IMPLICIT);
    }

    static Expression coerce(Expression value, Type type, Context context) {
        Type from = value.type();
        if (from.equals(type)) {
            return value;
        }
        if (!allows(from.kind(), type.kind(), context)) {
            throw refusal(from.unconstrained(), type.unconstrained(), context);
        }
        if (from.kind() == Kind.UNKNOWN) {
            return coerce(typed(value, type.unconstrained()), type, context);
        }
        boolean checksLength =
                context != Context.EXPLICIT && type.kind() == Kind.VARCHAR && type.precision() != Type.UNCONSTRAINED;
        var call = new Call(checksLength ? Function.ASSIGN : Function.CAST, List.of(value), type);
        return value instanceof Constant ? Expressions.fold(call) : call;
    }

    private static Expression typed(Expression unknown, Type type) {
        return switch (unknown) {
            case Constant literal -> new Constant(ValueText.parse((String) literal.value(), type), type);
            case Parameter parameter -> new Parameter(parameter.index(), type);
            case Column _, Call _ -> new Call(Function.CAST, List.of(unknown), type);
        };
    }

    private static SqlException refusal(Type from, Type to, Context context) {
        return context == Context.EXPLICIT
                ? new SqlException(SqlState.CANNOT_COERCE, "cannot cast type " + from.sqlName() + " to " + to.sqlName())
                : new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "expected type " + to.sqlName() + ", but the expression is of type " + from.sqlName());
    }
}
