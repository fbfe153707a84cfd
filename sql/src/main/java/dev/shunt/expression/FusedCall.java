package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.builtin.DateTimes;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Numerics;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** Nested calls that reports use all the time, evaluated as one, without the values between them. */
sealed interface FusedCall {
    List<Expression> arguments();

    Evaluator compile(Operands operands);

    static Optional<FusedCall> of(Call call) {
        if (!(call.argument(0) instanceof Call inner)) {
            return Optional.empty();
        }
        if (call.function() == Function.ROUND
                && inner.function() == Function.DIVIDE
                && call.arguments().getLast() instanceof Constant(Long scale, Type _)) {
            return Optional.of(new RoundedQuotient(inner.arguments(), scale.intValue()));
        }
        if (call.function() == Function.CAST
                && call.type().kind() == Kind.DATE
                && inner.function() == Function.DATE_TRUNC
                && inner.type().kind() == Kind.TIMESTAMP
                && inner.argument(0) instanceof Constant(String name, Type _)) {
            Expression source = inner.argument(1) instanceof Call cast
                            && cast.function() == Function.CAST
                            && cast.argument(0).type().kind() == Kind.DATE
                    ? cast.argument(0)
                    : inner.argument(1);
            return CalendarUnit.named(name).map(unit -> new FirstDay(List.of(source), unit));
        }
        return Optional.empty();
    }

    /** {@code round(a / b, 2)} */
    record RoundedQuotient(List<Expression> arguments, int scale) implements FusedCall {
        @Override
        public Evaluator compile(Operands operands) {
            return operands.binary((BigDecimal a, BigDecimal b) -> Numerics.divideAndRound(a, b, scale));
        }
    }

    /** {@code date_trunc('month', x)::date} */
    record FirstDay(List<Expression> arguments, CalendarUnit unit) implements FusedCall {
        @Override
        public Evaluator compile(Operands operands) {
            return operands.unary(value -> {
                int days = value instanceof Date date ? date.days() : Gregorian.daysOf((Timestamp) value);
                return new Date((int) DateTimes.firstDay(days, unit));
            });
        }
    }
}
