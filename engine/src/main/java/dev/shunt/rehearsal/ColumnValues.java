package dev.shunt.rehearsal;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** The values that one base column is drawn from. They are few, so that rows meet in joins and groups. */
final class ColumnValues {
    /** Every table has the first so many numbered values among its keys, but for the last. */
    static final int COMMON = 7;

    private static final int MOST_COPIES = 64;

    private final List<Object> common;
    private final List<Object> oddities;
    private final List<Object> nearConstants;
    /** The more filters a value passes, the more often it is listed. */
    private final List<Object> passing = new ArrayList<>();
    /** Those that pass the most filters. */
    private final List<Object> best = new ArrayList<>();
    /** These make the rows by which the two versions differ. */
    private final List<Object> failingAnEdit = new ArrayList<>();

    ColumnValues(Type type, List<Object> numbered, List<Object> oddities, TestedValues.Tests tests, ValueMix mix) {
        this.common = numbered.subList(0, COMMON);
        this.oddities = oddities;
        List<Object> around = tests.constants().stream()
                .flatMap(constant -> ValueMix.around(constant, type).stream())
                .filter(mix::allows)
                .distinct()
                .toList();
        List<Evaluator> filters = compiled(tests.filters(), type);
        nearConstants = Lists.concatenate(
                around, PassingValues.beyond(Lists.concatenate(common, around), filters, tests.filters(), type, mix));
        List<Evaluator> edited = compiled(tests.edited(), type);
        int mostPassed = 0;
        for (Object value : new LinkedHashSet<>(Lists.concatenate(common, nearConstants))) {
            Object[] row = {value};
            int passed =
                    (int) filters.stream().filter(filter -> filter.test(row)).count();
            if (passed > mostPassed) {
                mostPassed = passed;
                best.clear();
            }
            if (passed == mostPassed) {
                best.add(value);
            }
            passing.addAll(Collections.nCopies(Math.min(passed * passed, MOST_COPIES), value));
            if (edited.stream().anyMatch(filter -> !filter.test(row))) {
                failingAnEdit.addAll(Collections.nCopies(Math.min(1 + passed * passed, MOST_COPIES), value));
            }
        }
    }

    private static List<Evaluator> compiled(Set<Expression> filters, Type type) {
        return filters.stream()
                .filter(filter -> reads(filter, type))
                .map(Evaluator::lenient)
                .toList();
    }

    /** A filter further down may test a formula of the column, of another type. */
    private static boolean reads(Expression filter, Type type) {
        return Relations.leaves(filter)
                .filter(Expression.Column.class::isInstance)
                .allMatch(column -> column.type().includes(type));
    }

    boolean isTested() {
        return !nearConstants.isEmpty();
    }

    boolean isFiltered() {
        return !passing.isEmpty();
    }

    /** The values that pass the most filters, in turn. */
    Object best(int turn) {
        return best.get(turn % best.size());
    }

    Object draw(Random random, boolean nullable) {
        if (!failingAnEdit.isEmpty() && random.nextInt(4) == 0) {
            return any(failingAnEdit, random);
        }
        if (!passing.isEmpty() && random.nextInt(3) > 0) {
            return any(passing, random);
        }
        if (nullable && random.nextInt(7) == 0) {
            return null;
        }
        if (isTested() && random.nextBoolean()) {
            return any(nearConstants, random);
        }
        return any(!oddities.isEmpty() && random.nextInt(6) == 0 ? oddities : common, random);
    }

    /** A value with which a row is likely to get through joins and filters, unless an edited filter stops it. */
    Object drawLikely(Random random) {
        if (!failingAnEdit.isEmpty() && random.nextInt(6) == 0) {
            return any(failingAnEdit, random);
        }
        if (!passing.isEmpty()) {
            return any(random.nextBoolean() ? best : passing, random);
        }
        return any(isTested() && random.nextBoolean() ? nearConstants : common, random);
    }

    static <T> T any(List<T> values, Random random) {
        return values.get(random.nextInt(values.size()));
    }
}
