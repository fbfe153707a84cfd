package dev.shunt.dataflow;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.builtin.DateTemplate;
import dev.shunt.expression.builtin.RegularExpression;
import dev.shunt.value.Type;
import java.util.EnumSet;
import java.util.Set;

/** The calls that give something else than at feature level 4, under one {@link Semantics#version}. Only their views are built again. */
final class MendedCalls {
    /** Its place among the {@linkplain Semantics#zones zones}. */
    static final String KEY = "(mended calls)";

    static final long REVISION = 1;

    private static final Set<Type.Kind> MOMENTS =
            EnumSet.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);

    private static final Set<Function> BY_PATTERN = EnumSet.of(
            Function.MATCHES,
            Function.MATCHES_IGNORING_CASE,
            Function.REGEXP_LIKE,
            Function.REGEXP_MATCH,
            Function.REGEXP_ALL_MATCHES,
            Function.REGEXP_REPLACE,
            Function.REGEXP_SPLIT_TO_ARRAY,
            Function.REGEXP_COUNT,
            Function.REGEXP_SUBSTR,
            Function.SUBSTRING_BY_PATTERN);

    private MendedCalls() {}

    static boolean include(Call call) {
        if (BY_PATTERN.contains(call.function())) {
            return !(call.argument(1) instanceof Constant(String pattern, Type _))
                    || RegularExpression.wasMisread(pattern);
        }
        if (call.function() == Function.TO_TIMESTAMP && call.arguments().size() > 1) {
            return !(call.argument(1) instanceof Constant(String pattern, Type _)) || DateTemplate.wasMisread(pattern);
        }
        return ZoneDifference.kindReadFromText(call).filter(MOMENTS::contains).isPresent();
    }
}
