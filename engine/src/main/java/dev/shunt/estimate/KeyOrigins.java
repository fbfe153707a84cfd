package dev.shunt.estimate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.KeyHistogram;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Follows a join's key back to the live stores that a scan can count it in. Each answer is empty if none can. */
final class KeyOrigins {
    /** Unions and formulas can double at each store, so a key is followed through only so many. */
    private static final int MOST_STORES = 5;

    private static final int MOST_TERMS = 200;

    interface Counts {
        Optional<KeyHistogram> of(KeyScan scan);
    }

    /**
     * @param keyWidth as in a {@link KeyScan}
     * @param exact whether it matters which keys there are, so that no filter may be left to the samples
     */
    private record Question(Expression filter, List<Expression> key, int keyWidth, boolean exact, int storesLeft) {
        /** The same of the rows that these columns are computed from, if they pass the filter. */
        Optional<Question> behind(List<Expression> columns, Expression passes) {
            return within(column -> column < columns.size())
                    .map(own -> new Question(
                            Expressions.and(List.of(passes, Expressions.substitute(own.filter, columns))),
                            key.stream()
                                    .map(part -> Expressions.substitute(part, columns))
                                    .toList(),
                            keyWidth,
                            exact,
                            storesLeft))
                    .filter(next -> terms(next.filter)
                                    + next.key.stream()
                                            .mapToLong(KeyOrigins::terms)
                                            .sum()
                            <= MOST_TERMS);
        }

        /** With only the conditions that read these columns. */
        Optional<Question> within(IntPredicate columns) {
            List<Expression> all = Expressions.conjuncts(filter);
            List<Expression> kept =
                    all.stream().filter(part -> readsOnly(part, columns)).toList();
            return key.stream().allMatch(part -> readsOnly(part, columns)) && (!exact || kept.size() == all.size())
                    ? Optional.of(new Question(Expressions.and(kept), key, keyWidth, exact, storesLeft))
                    : Optional.empty();
        }

        Question shifted(int offset) {
            return new Question(
                    Expressions.shift(filter, offset),
                    key.stream().map(part -> Expressions.shift(part, offset)).toList(),
                    keyWidth,
                    exact,
                    storesLeft);
        }

        Question exactly() {
            return new Question(filter, key, keyWidth, true, storesLeft);
        }

        Question deeper() {
            return new Question(filter, key, keyWidth, exact, storesLeft - 1);
        }

        boolean countsGroups() {
            return keyWidth < key.size();
        }

        Question countingGroupsOf(Store.Groups groups) {
            return new Question(
                    filter, Lists.concatenate(key, columns(groups.keyColumns())), keyWidth, exact, storesLeft);
        }
    }

    private final Scope scope;
    private final ExpectedContents contents;
    private final Counts counts;
    private final boolean samplesGroups;

    /** With {@code samplesGroups} there is an answer for a part of the key of new groups too, but it may show only large keys. */
    KeyOrigins(Scope scope, ExpectedContents contents, Counts counts, boolean samplesGroups) {
        this.samplesGroups = samplesGroups;
        this.scope = scope;
        this.contents = contents;
        this.counts = counts;
    }

    /** For a fork, the rows that it starts with. */
    Optional<KeyHistogram> rowsOf(Source.Joined join, Source.Side side) {
        return ofStore(side.store(), questionOf(join, side));
    }

    Optional<KeyHistogram> keysOf(Source.Joined join, Source.Side side) {
        return ofStore(side.store(), questionOf(join, side).exactly()).flatMap(KeyHistogram::distinct);
    }

    /** The rows of a fork that its patch changes. */
    Optional<KeyHistogram> changesOf(Source.Joined join, Source.Side side) {
        return ofPatch(side.store(), questionOf(join, side));
    }

    /** By the key that each looks up. */
    Optional<KeyHistogram> rowsOf(Source.LookedUp source, Source.Lookup lookup) {
        Source.Side rows = source.rows();
        return new Question(Expression.TRUE, lookup.key(), lookup.key().size(), false, MOST_STORES)
                .behind(rows.columns(), rows.filter())
                .flatMap(own -> ofStore(rows.store(), own));
    }

    Optional<KeyHistogram> changesOf(Source.Lookup lookup) {
        StoreId fork = originalOf(lookup);
        List<Expression> key = columns(scope.store(fork).keyColumns());
        return ofPatch(fork, new Question(Expression.TRUE, key, key.size(), false, MOST_STORES));
    }

    /** The store that a lookup reads, or if that is a copy, the one that it copies. */
    StoreId originalOf(Source.Lookup lookup) {
        return lookup.referrers().isPresent()
                        && scope.store(lookup.side().store()) instanceof Store.Derived copy
                        && !copy.inputs().isEmpty()
                        && copy.inputs().getFirst().flow().source() instanceof Source.LookedUp demanded
                ? demanded.lookups().getFirst().side().store()
                : lookup.side().store();
    }

    /** Whether a count of its keys has every row that it will hold: no patch adds any, and no sample stands for a join above it. */
    boolean areAllRowsCounted(StoreId store) {
        List<StoreInput> inputs = scope.added().getOrDefault(store, List.of());
        return scope.holderOf(store).isPresent()
                ? scope.isLive(store) && inputs.isEmpty()
                : scope.store(store) instanceof Store.Index
                        && inputs.stream()
                                .allMatch(input -> input.flow().source() instanceof Source.Stored(StoreId read)
                                        && areAllRowsCounted(read));
    }

    boolean isFork(StoreId store) {
        return !scope.isLive(store) && scope.holderOf(store).isPresent();
    }

    private Question questionOf(Source.Joined join, Source.Side side) {
        List<Expression> key = columns(scope.store(side.store()).keyColumns().subList(0, join.keyWidth()));
        return new Question(side.filter(), key, key.size(), false, MOST_STORES);
    }

    /** The type is of no account to a column that is only read. */
    private static List<Expression> columns(List<Integer> positions) {
        return positions.stream()
                .<Expression>map(column -> new Expression.Column(column, Type.UNKNOWN))
                .toList();
    }

    private Optional<KeyHistogram> ofStore(StoreId id, Question question) {
        Store store = scope.store(id);
        Optional<StoreId> holder = scope.holderOf(id);
        if (holder.isPresent()) {
            // Accumulators that are being added or patched do not hold yet what the filter will see.
            int known = store instanceof Store.Groups groups && scope.added().containsKey(id)
                    ? groups.keyWidth()
                    : Integer.MAX_VALUE;
            return question.within(column -> column < known)
                    .flatMap(own ->
                            counts.of(new KeyScan(store.shapeFor(holder.get()), own.filter, own.key, own.keyWidth)));
        }
        List<StoreInput> inputs = scope.added().get(id);
        return switch (store) {
            case Store.Index _ -> ofInputs(inputs, question, this::ofFlow);
            case Store.Groups groups when question.countsGroups() -> ofGroupedRows(groups, question);
            case Store.Groups groups
            when isWholeKey(groups, question.key) ->
                ofGroupedRows(groups, question).flatMap(KeyHistogram::distinct);
            case Store.Groups groups
            when samplesGroups ->
                ofGroupedRows(groups, question.countingGroupsOf(groups)).map(KeyHistogram::ofGroups);
            case Store.Ranking ranking
            when ranking.limit().isEmpty() -> ofInputs(inputs, question.exactly(), this::ofFlow);
            case Store.Groups _, Store.Ranking _, Store.Check _, Store.Output _, Store.Table _ -> Optional.empty();
        };
    }

    private Optional<KeyHistogram> ofGroupedRows(Store.Groups groups, Question question) {
        return question.exactly()
                .within(column -> column < groups.keyWidth())
                .flatMap(own -> ofInputs(scope.added().get(groups.id()), own, this::ofFlow));
    }

    private Optional<KeyHistogram> ofPatch(StoreId id, Question question) {
        List<StoreInput> inputs = scope.added().getOrDefault(id, List.of()).stream()
                .filter(input -> input.fill().isPresent()
                        || !input.flow().source().stores().allMatch(scope::isLive))
                .toList();
        return switch (scope.store(id)) {
            case Store.Index _ -> ofInputs(inputs, question, this::ofChanges);
            case Store.Groups groups ->
                question.within(column -> column < groups.keyWidth())
                        .flatMap(own -> ofInputs(inputs, own.exactly(), this::ofChanges))
                        .flatMap(KeyHistogram::distinct);
            case Store.Ranking _, Store.Check _, Store.Output _, Store.Table _ -> Optional.empty();
        };
    }

    private interface OfInput {
        Optional<KeyHistogram> of(StoreInput input, Question question);
    }

    /** Every input is asked, so that all the scans which are missing are noted at once. */
    private static Optional<KeyHistogram> ofInputs(List<StoreInput> inputs, Question question, OfInput each) {
        if (question.storesLeft == 0) {
            return Optional.empty();
        }
        return inputs.stream()
                .map(input -> question.deeper()
                        .behind(input.flow().columns(), counted(input.flow()))
                        .flatMap(behind -> each.of(input, behind)))
                .reduce((sum, more) -> sum.flatMap(some -> more.map(some::plus)))
                .orElseGet(() -> Optional.of(new KeyHistogram()));
    }

    /** Whether a row of its source counts at all. */
    static Expression counted(Flow flow) {
        return flow.copies().equals(Expression.ONE)
                ? flow.filter()
                : Expressions.and(List.of(
                        flow.filter(),
                        Calls.of(Function.NOT_EQUAL, flow.copies(), new Expression.Constant(0L, Type.BIGINT))));
    }

    private Optional<KeyHistogram> ofChanges(StoreInput input, Question question) {
        if (input.fill().isPresent()) {
            return ofFlow(input, question);
        }
        return input.flow().source() instanceof Source.Stored(StoreId store) && isFork(store)
                ? ofPatch(store, question)
                : Optional.empty();
    }

    private Optional<KeyHistogram> ofFlow(StoreInput input, Question question) {
        return switch (input.flow().source()) {
            case Source.Unit _ -> Optional.of(new KeyHistogram());
            case Source.Stored(StoreId store) -> ofStore(store, question);
            case Source.LookedUp source when !question.exact -> ofLookedUp(source, question);
            case Source.Joined join when !question.exact -> ofJoin(join, question);
            case Source.LookedUp _, Source.Joined _, Source.FedValues _ -> Optional.empty();
        };
    }

    /** The key must be of one side, whose rows are taken to be found equally often. */
    private Optional<KeyHistogram> ofLookedUp(Source.LookedUp source, Question question) {
        int offset = 0;
        for (Source.Side side : source.sides()) {
            int first = offset;
            Optional<Question> ofSide = question.within(column -> column >= first)
                    .flatMap(own -> own.shifted(-first).behind(side.columns(), side.filter()));
            if (ofSide.isPresent()) {
                return ofStore(side.store(), ofSide.get())
                        .map(rows -> rows.resized(contents.of(source)
                                .rows()
                                .where(question.filter)
                                .size()));
            }
            offset += side.columns().size();
        }
        return Optional.empty();
    }

    /** Rows are taken to multiply evenly in a join, unless that is on the same key. */
    private Optional<KeyHistogram> ofJoin(Source.Joined join, Question question) {
        int width = join.left().columns().size();
        Optional<Question> ofLeft =
                question.behind(join.left().columns(), join.left().filter());
        Source.Side side = ofLeft.isPresent() ? join.left() : join.right();
        return ofLeft.or(() -> question.within(column -> column >= width)
                        .flatMap(own -> own.shifted(-width).behind(side.columns(), side.filter())))
                .flatMap(own -> {
                    Source.Side other = ofLeft.isPresent() ? join.right() : join.left();
                    Optional<KeyHistogram> rows = ofStore(side.store(), own);
                    if (join.kind() == JoinKind.INNER
                            && positions(own.key).equals(positions(questionOf(join, side).key))) {
                        Optional<KeyHistogram> partners = ofStore(
                                other.store(),
                                new Question(
                                        other.filter(),
                                        questionOf(join, other).key,
                                        join.keyWidth(),
                                        false,
                                        own.storesLeft));
                        return rows.flatMap(some -> partners.map(some::joinedWith));
                    }
                    return rows.map(some -> some.resized(
                            contents.of(join).rows().where(question.filter).size()));
                });
    }

    private static boolean isWholeKey(Store.Groups groups, List<Expression> key) {
        return positions(key)
                .containsAll(IntStream.range(0, groups.keyWidth()).boxed().toList());
    }

    private static List<Integer> positions(List<Expression> key) {
        return key.stream()
                .map(part -> part instanceof Expression.Column column ? column.index() : -1)
                .toList();
    }

    private static boolean readsOnly(Expression expression, IntPredicate columns) {
        return Expressions.columns(expression).stream().allMatch(columns);
    }

    private static long terms(Expression expression) {
        return expression instanceof Expression.Call call
                ? 1 + call.arguments().stream().mapToLong(KeyOrigins::terms).sum()
                : 1;
    }
}
