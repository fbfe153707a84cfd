package dev.shunt.sql.parse;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.SetOperator;
import dev.shunt.sql.scan.TokenKind;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Window;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Parses the queries of one statement, and notes the tables and views that they read. */
final class QueryParser {
    private static final Set<String> FRAME_MODES = Keywords.words("rows range groups");
    private static final Set<String> WRITES = Keywords.words("insert update delete");
    private static final Set<String> SELECT_LIST_ENDS = Keywords.words("from where ) ;");

    private final Tokens tokens;
    private final TermParser terms;
    private final FromParser sources;
    private final List<String> commonTablesInScope = new ArrayList<>();
    private final List<Name> inputs = new ArrayList<>();
    private final List<Name> functions = new ArrayList<>();

    QueryParser(Tokens tokens) {
        this.tokens = tokens;
        this.terms = new TermParser(tokens, this);
        this.sources = new FromParser(tokens, terms, this);
    }

    TermParser terms() {
        return terms;
    }

    List<Name> inputs() {
        return List.copyOf(inputs);
    }

    List<Name> functions() {
        return List.copyOf(functions);
    }

    void noteFunction(Name name) {
        functions.add(name);
    }

    void noteInput(Name name, boolean qualified) {
        if (qualified || !commonTablesInScope.contains(name.text())) {
            inputs.add(name);
        }
    }

    Query query() {
        int visible = commonTablesInScope.size();
        Query query = tokens.nested(() -> queryAfter(with()));
        commonTablesInScope.subList(visible, commonTablesInScope.size()).clear();
        return query;
    }

    List<Query.CommonTable> with() {
        tokens.refuse("with", "recursive");
        return tokens.accept("with") ? tokens.list(this::commonTable) : List.of();
    }

    private Query.CommonTable commonTable() {
        Name name = tokens.name();
        List<Name> columns = tokens.optionalNames();
        tokens.expect("as");
        // Both are hints, and change no answer.
        if (!tokens.accept("materialized")) {
            tokens.accept("not", "materialized");
        }
        tokens.expect("(");
        if (tokens.seesAny(WRITES)) {
            throw SourceError.unsupported(tokens.offset(), "a write inside WITH");
        }
        Query query = query();
        tokens.expect(")");
        commonTablesInScope.add(name.text());
        return new Query.CommonTable(name, columns, query);
    }

    /** Clauses outside a query's parentheses count as its own, as they do in PostgreSQL. */
    Query queryAfter(List<Query.CommonTable> with) {
        Query inner = unions();
        int offset = tokens.offset();
        List<Ordering> order = orderBy();
        Optional<Expr> early = skip();
        Optional<Expr> limit = limit();
        Optional<Expr> skip = early.or(this::skip);
        if (tokens.sees("for")) {
            throw SourceError.unsupported(tokens.offset(), "row locking with FOR UPDATE or FOR SHARE");
        }
        refuseTwice(!with.isEmpty() && !inner.with().isEmpty(), "WITH", offset);
        refuseTwice(!order.isEmpty() && !inner.order().isEmpty(), "ORDER BY", offset);
        refuseTwice(limit.isPresent() && inner.limit().isPresent(), "LIMIT", offset);
        refuseTwice(skip.isPresent() && inner.skip().isPresent(), "OFFSET", offset);
        return new Query(
                with.isEmpty() ? inner.with() : with,
                inner.body(),
                order.isEmpty() ? inner.order() : order,
                limit.or(inner::limit),
                skip.or(inner::skip));
    }

    private static void refuseTwice(boolean twice, String clause, int offset) {
        if (twice) {
            throw SourceError.syntax(offset, "multiple " + clause + " clauses not allowed");
        }
    }

    private Query unions() {
        Query query = intersections();
        while (tokens.sees("union") || tokens.sees("except")) {
            query = combine(query, tokens.sees("union") ? SetOperator.UNION : SetOperator.EXCEPT, this::intersections);
        }
        return query;
    }

    private Query intersections() {
        Query query = simple();
        while (tokens.sees("intersect")) {
            query = combine(query, SetOperator.INTERSECT, this::simple);
        }
        return query;
    }

    private Query combine(Query left, SetOperator operator, Supplier<Query> right) {
        tokens.deepen();
        int offset = tokens.next().start();
        boolean all = !tokens.accept("distinct") && tokens.accept("all");
        return Query.of(new Query.Combination(offset, operator, all, left, right.get()));
    }

    private Query simple() {
        int offset = tokens.offset();
        if (tokens.sees("(")) {
            return tokens.parenthesized(this::query);
        }
        if (tokens.accept("values")) {
            return Query.of(new Query.Values(
                    offset, tokens.list(() -> new Expr.Row(tokens.offset(), tokens.parenthesizedList(terms::term)))));
        }
        return Query.of(tokens.accept("table") ? wholeTable(offset) : select(offset));
    }

    private Query.Select wholeTable(int offset) {
        var everything = List.of(new Query.Item(new Expr.Star(offset, Optional.empty()), Optional.empty()));
        List<From> from = List.of(sources.table());
        return new Query.Select(
                offset, false, List.of(), everything, from, Optional.empty(), List.of(), Optional.empty(), List.of());
    }

    private Query.Select select(int offset) {
        tokens.expect("select");
        List<Expr> distinctOn = tokens.accept("distinct", "on") ? tokens.parenthesizedList(terms::term) : List.of();
        boolean distinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
        boolean noItems = !distinct && (tokens.atEnd() || tokens.seesAny(SELECT_LIST_ENDS));
        List<Query.Item> items = noItems ? List.of() : items();
        if (tokens.sees("into")) {
            throw SourceError.unsupported(tokens.offset(), "SELECT INTO");
        }
        List<From> from = sourcesAfter("from");
        Optional<Expr> where = tokens.after("where", terms::term);
        List<Query.GroupingSets> groupBy =
                tokens.accept("group", "by") ? tokens.list(new GroupingParser(tokens, terms)::item) : List.of();
        Optional<Expr> having = tokens.after("having", terms::term);
        List<Query.NamedWindow> windows = tokens.accept("window") ? tokens.list(this::namedWindow) : List.of();
        return new Query.Select(offset, distinct, distinctOn, items, from, where, groupBy, having, windows);
    }

    List<From> sourcesAfter(String keyword) {
        return tokens.accept(keyword) ? sources.list() : List.of();
    }

    List<Query.Item> items() {
        return tokens.list(() -> {
            int offset = tokens.offset();
            if (tokens.accept("*")) {
                return new Query.Item(new Expr.Star(offset, Optional.empty()), Optional.empty());
            }
            Expr value = terms.term();
            boolean labelled =
                    tokens.accept("as") || (tokens.peek().isName() && !tokens.seesAny(Keywords.LABELS_NEEDING_AS));
            if (!labelled
                    && tokens.peek().kind() == TokenKind.WORD
                    && !tokens.sees("from")
                    && !tokens.peek().isName()
                    && (tokens.peek(1).is(",") || tokens.peek(1).is("from"))) {
                throw SourceError.unsupported(tokens.offset(), "a keyword as an alias without AS");
            }
            return new Query.Item(value, labelled ? Optional.of(tokens.label().text()) : Optional.empty());
        });
    }

    private Query.NamedWindow namedWindow() {
        Name name = tokens.name();
        tokens.expect("as");
        return new Query.NamedWindow(name, window());
    }

    Window window() {
        tokens.expect("(");
        boolean extending = tokens.peek().isName() && !tokens.sees("partition", "by") && !tokens.seesAny(FRAME_MODES);
        Optional<Name> base = extending ? Optional.of(tokens.name()) : Optional.empty();
        List<Expr> partition = tokens.accept("partition", "by") ? tokens.list(terms::term) : List.of();
        List<Ordering> order = orderBy();
        Optional<Window.Extent> frame = tokens.seesAny(FRAME_MODES) ? Optional.of(frame()) : Optional.empty();
        tokens.expect(")");
        return new Window(base, partition, order, frame);
    }

    private Window.Extent frame() {
        int offset = tokens.offset();
        Frame.Unit unit = Frame.Unit.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
        boolean both = tokens.accept("between");
        Window.Bound start = bound("preceding");
        if (both) {
            tokens.expect("and");
        }
        Window.Bound end = both ? bound("following") : new Window.Bound(Frame.Side.CURRENT, Optional.empty());
        if (!tokens.accept("exclude", "no", "others")) {
            tokens.refuse("exclude");
        }
        if (end.side() != Frame.Side.UNBOUNDED && end.side().compareTo(start.side()) < 0) {
            throw new SourceError(offset, SqlState.WINDOWING_ERROR, "a frame cannot end on the side before its start");
        }
        return new Window.Extent(offset, unit, start, end);
    }

    private Window.Bound bound(String unboundedSide) {
        if (tokens.accept("unbounded")) {
            tokens.expect(unboundedSide);
            return new Window.Bound(Frame.Side.UNBOUNDED, Optional.empty());
        }
        if (tokens.accept("current", "row")) {
            return new Window.Bound(Frame.Side.CURRENT, Optional.empty());
        }
        Optional<Expr> distance = Optional.of(terms.term());
        if (tokens.accept("preceding")) {
            return new Window.Bound(Frame.Side.PRECEDING, distance);
        }
        tokens.expect("following");
        return new Window.Bound(Frame.Side.FOLLOWING, distance);
    }

    List<Ordering> orderBy() {
        return tokens.accept("order", "by") ? tokens.list(this::ordering) : List.of();
    }

    Ordering ordering() {
        Expr value = terms.term();
        if (tokens.sees("using")) {
            throw SourceError.unsupported(tokens.offset(), "ORDER BY with USING");
        }
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst = !tokens.accept("nulls", "last") && (tokens.accept("nulls", "first") || descending);
        return new Ordering(value, descending, nullsFirst);
    }

    private Optional<Expr> skip() {
        Optional<Expr> count = tokens.after("offset", terms::term);
        if (count.isPresent() && !tokens.accept("rows")) {
            tokens.accept("row");
        }
        return count;
    }

    private Optional<Expr> limit() {
        int offset = tokens.offset();
        if (tokens.accept("limit", "all")) {
            return Optional.empty();
        }
        if (!tokens.accept("fetch", "first") && !tokens.accept("fetch", "next")) {
            return tokens.after("limit", terms::term);
        }
        Expr count = tokens.sees("row") || tokens.sees("rows") ? new Expr.Numeral(offset, "1") : terms.term();
        if (!tokens.accept("rows")) {
            tokens.expect("row");
        }
        tokens.refuse("with", "ties");
        tokens.expect("only");
        return Optional.of(count);
    }
}
