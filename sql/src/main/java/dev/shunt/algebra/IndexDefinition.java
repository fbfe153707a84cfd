package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import java.util.List;
import java.util.OptionalInt;

/**
 * What makes a view an index. Its first columns are some of its relation's, under their own names, and the expressions here see those.
 *
 * @param computed the expressions in its key, which are its last columns
 * @param key columns of the index
 * @param included as INCLUDE lists them. Without that clause it has all the relation's columns
 * @param spread if it was given; see {@link IndexOrder}
 */
public record IndexDefinition(
        String relation,
        List<Expression> computed,
        List<SortKey> key,
        List<String> included,
        OptionalInt spread,
        Expression predicate) {}
