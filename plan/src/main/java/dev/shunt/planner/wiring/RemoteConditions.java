package dev.shunt.planner.wiring;

import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.wiring.Exclusions.Condition;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An edge's conditions on rows that lie on other shards, for which it may look into {@link Exclusions}.
 *
 * <p>Safety: where the key finds a row, the condition is true just if the exclusions lack the key. So one may stand for the other
 * where FALSE and NULL come to the same, and where the result has no say unless that row is found.
 */
public final class RemoteConditions {
    /** Gives the stores to read from. */
    public interface Provider {
        /** Those that may have exclusions, for a key of that host. */
        List<Condition> conditionsOf(ForeignKey key);

        /** Empty if the condition's columns are to be read after all. */
        Optional<StoreId> exclusions(Condition condition);

        StoreId referrers(ForeignKey key);
    }

    private record Candidate(Condition condition, int top, int side) {}

    private final Edge edge;
    private final Circuit circuit;
    private final RemoteReads reads;
    private final List<Lookup> lookups;

    public RemoteConditions(Edge edge, Circuit circuit) {
        this.edge = edge;
        this.circuit = circuit;
        reads = new RemoteReads(edge, circuit);
        lookups = edge.input().lookups();
    }

    /** Those that each row of the edge fails, as the rows do that a patch takes out. */
    public List<Condition> failed() {
        return Expressions.conjuncts(edge.filter()).stream()
                .flatMap(conjunct -> Truth.failedIn(conjunct).stream())
                .flatMap(test -> {
                    List<Port> ports = Port.within(test);
                    int side = ports.isEmpty() ? Port.LEFT : ports.getFirst().side();
                    int top = reads.topOf(side);
                    return top > 0
                                    && ports.stream()
                                            .allMatch(port -> port.side() == side && port.column() != Port.EXTRA)
                            ? Condition.of(test, reads.foreignKeyOf(top), lookups, top, circuit).stream()
                            : Stream.empty();
                })
                .toList();
    }

    /** The same rows. The lookups that it gains have their referrers already. */
    public Edge through(Provider provider) {
        var candidates = new ArrayList<Candidate>();
        for (int side = 1; side <= lookups.size(); side++) {
            int top = reads.topOf(side);
            for (Condition condition :
                    top == 0 ? List.<Condition>of() : provider.conditionsOf(reads.foreignKeyOf(top))) {
                if (Copy.Column.pathTo(side, top, lookups).equals(condition.path())) {
                    candidates.add(new Candidate(condition, top, side));
                }
            }
        }
        if (candidates.isEmpty()) {
            return edge;
        }
        var rewriting = new Rewriting(candidates, provider);
        Set<Integer> found = with(Set.of(), edge.filter());
        Expression filter = rewriting.ofTruth(edge.filter(), found);
        List<Expression> columns = Expressions.each(edge.columns(), column -> rewriting.ofValue(column, found));
        return LookupTree.trimmed(new Edge(rewriting.tree.input(), filter, columns, edge.copies(), edge.fill()));
    }

    /** With the tops that have a row wherever the condition is true. */
    private Set<Integer> with(Set<Integer> found, Expression condition) {
        var more = new HashSet<>(found);
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            if (conjunct instanceof Expression.Column read) {
                more.add(reads.topOf(Port.at(read.index()).side()));
            }
        }
        return more;
    }

    /** A test of a bare value is the same once its column has been widened. A formula may not be, so it stays as it is. */
    private static Expression withWidestTypes(Expression test) {
        Type type = test.type();
        if (type.kind() == Type.Kind.CHAR) {
            return test;
        }
        return switch (test) {
            case Expression.Call call
            when type.equals(Type.BOOLEAN) ->
                new Expression.Call(
                        call.function(), Expressions.each(call.arguments(), RemoteConditions::withWidestTypes), type);
            case Expression.Constant constant ->
                new Expression.Constant(constant.value(), Type.of(type.kind().family()));
            default -> ForeignKey.withWidestType(test);
        };
    }

    private final class Rewriting {
        private final LookupTree tree = new LookupTree(edge.input().root().orElseThrow(), lookups);
        private final List<Candidate> candidates;
        private final Provider provider;

        Rewriting(List<Candidate> candidates, Provider provider) {
            this.candidates = candidates;
            this.provider = provider;
        }

        Expression ofTruth(Expression condition, Set<Integer> around) {
            Set<Integer> found = with(around, condition);
            var rest = new ArrayList<>(Expressions.conjuncts(condition));
            var replacements = new ArrayList<Expression>();
            for (Candidate candidate : candidates) {
                List<Expression> passes = candidate.condition.on(candidate.side);
                List<Expression> fails = List.of(Truth.fails(Expressions.and(passes)));
                for (List<Expression> test : List.of(passes, fails)) {
                    List<Expression> sought = Expressions.each(test, RemoteConditions::withWidestTypes);
                    if (found.contains(candidate.top)
                            && Expressions.each(rest, RemoteConditions::withWidestTypes)
                                    .containsAll(sought)) {
                        sideOf(candidate).ifPresent(side -> {
                            rest.removeIf(conjunct -> sought.contains(withWidestTypes(conjunct)));
                            replacements.add(test.equals(fails) ? Port.presence(side) : Exclusions.hasNoRow(side));
                        });
                    }
                }
            }
            rest.replaceAll(conjunct -> ofValue(conjunct, found));
            rest.addAll(replacements);
            return Expressions.and(rest);
        }

        Expression ofValue(Expression value, Set<Integer> found) {
            if (!(value instanceof Expression.Call call) || call.function() == Function.FAILURE_OF) {
                return value;
            }
            var arguments = new ArrayList<Expression>();
            for (Expression argument : call.arguments()) {
                arguments.add(
                        Truth.takesTruth(call, arguments.size()) ? ofTruth(argument, found) : ofValue(argument, found));
            }
            return arguments.equals(call.arguments())
                    ? value
                    : new Expression.Call(call.function(), List.copyOf(arguments), call.type());
        }

        private Optional<Integer> sideOf(Candidate candidate) {
            return provider.exclusions(candidate.condition)
                    .map(store -> tree.add(new Lookup(
                            store,
                            lookups.get(candidate.top - 1).key(),
                            Optional.of(provider.referrers(candidate.condition.foreignKey())))));
        }
    }
}
