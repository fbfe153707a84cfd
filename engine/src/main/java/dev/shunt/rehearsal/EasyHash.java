package dev.shunt.rehearsal;

import dev.shunt.algebra.Graph;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Stands in for {@code md5}, as no made-up row has a given hash. Most texts get one that the graph looks for, or are their own.
 *
 * <p>The planner knows nothing of that function but that it gives one text for each, so a plan that is right with it is right with
 * any other, if the plan and the definitions get the same. It does hash constants beforehand, so those keep their hashes.
 */
final class EasyHash implements UnaryOperator<Expression> {
    private static final int DIGITS = 32;
    private static final int MOST_WANTED = 4;
    /** Of the 256 values of a hash's first two digits. */
    private static final int SHARE_CHANGED = 192;

    private final List<Expression> ofConstants;
    private final List<String> wanted;

    /** With no hash that is {@code wanted}, a text is its own, and so can meet a column. */
    private EasyHash(List<Expression> ofConstants, List<String> wanted) {
        this.ofConstants = ofConstants;
        this.wanted = wanted;
    }

    /** Those worth trying; none if the rehearsed part hashes nothing. */
    static List<EasyHash> of(Excerpt excerpt, Graph desired) {
        var expressions = new ArrayList<Expression>();
        var _ = excerpt.rewrite(collecting(expressions));
        if (expressions.stream().noneMatch(PassingValues::hashes)) {
            return List.of();
        }
        var wanted = new LinkedHashSet<String>();
        expressions.forEach(expression -> addWanted(expression, wanted));
        desired.views().forEach(view -> view.query().rewrite(collecting(expressions)));
        List<Expression> ofConstants = expressions.stream()
                .flatMap(expression -> textsIn(expression).stream())
                .distinct()
                .map(text -> Expressions.fold(new Call(Function.MD5, List.of(text(text)), Type.TEXT)))
                .toList();
        var identity = new EasyHash(ofConstants, List.of());
        return wanted.isEmpty()
                ? List.of(identity)
                : List.of(
                        new EasyHash(
                                ofConstants, wanted.stream().limit(MOST_WANTED).toList()),
                        identity);
    }

    /** If so, some filter or formula waits for a given hash. Otherwise hashes may be mere keys, which meet as they are. */
    boolean isLookedFor() {
        return !wanted.isEmpty();
    }

    @Override
    public Expression apply(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        var changed =
                new Call(call.function(), call.arguments().stream().map(this).toList(), call.type());
        return call.function() == Function.MD5 && !Expressions.columns(call).isEmpty() ? insteadOf(changed) : changed;
    }

    private Expression insteadOf(Call hash) {
        var cases = new ArrayList<Expression>();
        if (!ofConstants.isEmpty()) {
            cases.add(new Call(Function.IN, Lists.concatenate(List.of(hash), ofConstants), Type.BOOLEAN));
            cases.add(hash);
        }
        List<Expression> results = wanted.isEmpty()
                ? hash.arguments()
                : wanted.stream().map(EasyHash::text).toList();
        for (int i = 0; i < results.size(); i++) {
            Expression bound = text("%02x".formatted(SHARE_CHANGED * (i + 1) / results.size()));
            cases.add(new Call(Function.LESS, List.of(hash, bound), Type.BOOLEAN));
            cases.add(results.get(i));
        }
        cases.add(hash);
        return new Call(Function.CASE, List.copyOf(cases), hash.type());
    }

    /** What a hash is compared with may be a part of one, a pattern or a UUID. A whole one counts wherever it stands. */
    private static void addWanted(Expression expression, Set<String> wanted) {
        if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                if (argument instanceof Constant(Object value, Type _)
                        && value != null
                        && !(value instanceof Number || value instanceof Boolean)) {
                    String digits = ValueText.format(value).replaceAll("[-%^$]", "");
                    if (digits.matches("[0-9a-f]{1,32}") && (digits.length() == DIGITS || PassingValues.hashes(call))) {
                        // It then begins and ends so, unless the part is longer than half of it.
                        int rest = DIGITS - digits.length();
                        wanted.add(digits + digits.repeat(DIGITS).substring(DIGITS * digits.length() - rest));
                    }
                }
                addWanted(argument, wanted);
            }
        }
    }

    private static List<String> textsIn(Expression expression) {
        return Relations.leaves(expression)
                .flatMap(leaf ->
                        leaf instanceof Constant(Object value, Type _) ? Stream.ofNullable(value) : Stream.empty())
                .map(ValueText::format)
                .toList();
    }

    private static UnaryOperator<Expression> collecting(List<Expression> found) {
        return expression -> {
            found.add(expression);
            return expression;
        };
    }

    private static Expression text(String text) {
        return new Constant(text, Type.TEXT);
    }
}
