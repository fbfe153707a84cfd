package dev.shunt.dataflow;

import dev.shunt.expression.Expression;
import java.util.List;

/**
 * A source's rows, filtered and projected. All expressions see the source's row.
 *
 * @param copies how many times each row counts; usually {@link Expression#ONE}. It is negative only in a feed that
 *     takes back what another feed of the same store gave
 */
public record Flow(Source source, Expression filter, List<Expression> columns, Expression copies) {}
