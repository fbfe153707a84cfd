package dev.shunt.system.dialect;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Rewrites calls, casts, subscripts and operators, from left to right. Each looks back at what has been written. */
final class OperandRewriter {
    private static final Set<String> KEYWORDS = Set.of(
            "select",
            "distinct",
            "where",
            "and",
            "or",
            "not",
            "on",
            "case",
            "when",
            "then",
            "else",
            "by",
            "from",
            "having",
            "in",
            "like");
    private static final Map<String, String> TYPES = Map.of("oid", "bigint", "name", "text", "regproc", "text");
    private static final Set<String> OID_TYPES = Set.of("regclass", "regtype", "regnamespace");
    private static final Set<String> AFTER_A_TABLE = Set.of(
            "where",
            "group",
            "having",
            "order",
            "limit",
            "on",
            "using",
            "join",
            "inner",
            "left",
            "right",
            "full",
            "cross",
            "union",
            "intersect",
            "except");
    private static final String KEYWORD_LIST = "pg_get_keywords";
    private static final int LONGEST_ARRAY = 32;

    private static final Set<String> BARE_FUNCTIONS =
            Set.of("current_schema", "current_catalog", "current_user", "current_role", "session_user", "user");
    private static final Set<String> ENDS_OF_FROM =
            Set.of("select", "on", "where", "group", "having", "order", "limit");
    private static final Set<String> BEFORE_A_SET =
            Set.of("in", "exists", "any", "all", "from", "join", "lateral", "as", "union", "intersect", "except");

    /** An array's text says nothing of its type. These are the catalogs' columns, and the literals, that hold numbers. */
    private static final Pattern NUMBERS =
            Pattern.compile("(?is).*(key|option|indclass|collation|types|'\\{[\\d,]*\\}')[\\s\")]*");

    private final Deque<Piece> rest;
    private final List<Piece> written = new ArrayList<>();
    private boolean inSelect;
    private boolean inFrom;

    private OperandRewriter(List<Piece> pieces) {
        rest = new ArrayDeque<>(pieces);
    }

    static List<Piece> rewrite(List<Piece> pieces) {
        var operands = new OperandRewriter(Selects.rewrite(pieces));
        while (!operands.rest.isEmpty()) {
            operands.step(operands.rest.remove());
        }
        return operands.written;
    }

    private void step(Piece piece) {
        inSelect |= piece.is("select");
        boolean startsFrom = piece.is("join")
                || (piece.is("from") && inSelect && !written.getLast().is("distinct"));
        inFrom = startsFrom || (inFrom && !piece.isAny(ENDS_OF_FROM));
        if (piece instanceof Piece.Group group) {
            group(group);
        } else if (piece.is("::")) {
            cast();
        } else if (piece.is("collate")) {
            collate(takeName());
        } else if (piece.is("operator")
                && rest.peek() instanceof Piece.Group(var _, List<Piece> symbol)
                && !symbol.isEmpty()) {
            rest.remove();
            written.add(symbol.getLast());
        } else if (piece.is(".") && !written.isEmpty() && written.getLast() instanceof Piece.Group) {
            field(takeName());
        } else if (piece.is("recursive")) {
            // Clients recurse only through catalogs that are empty here, and the parts that read those have been
            // replaced.
        } else if (piece.isAny(BARE_FUNCTIONS)
                && !(rest.peek() instanceof Piece.Group)
                && !follows(".")
                && !follows("as")) {
            written.add(Functions.require(piece.name().orElseThrow()));
        } else {
            written.add(piece);
        }
    }

    /** {@code = ANY}, of an array that is spelt out or of one that is a value. */
    private void anyOf(List<Piece> array) {
        drop(2);
        if (array.size() == 2
                && array.getFirst().is("array")
                && array.getLast() instanceof Piece.Group(boolean round, List<Piece> elements)
                && !round) {
            written.add(new Piece.Done("IN (" + Piece.join(rewrite(elements)) + ")"));
        } else if (array.size() == 1
                && array.getFirst() instanceof Piece.Token token
                && token.kind() == TokenKind.PLACEHOLDER) {
            written.add(new Piece.Done("= ANY (" + token.sql() + ")"));
        } else {
            written.add(Functions.require("shunt_contains", Piece.join(rewrite(array)), takeOperand()));
        }
    }

    private void group(Piece.Group raw) {
        String name = written.isEmpty() ? "" : written.getLast().name().orElse("");
        boolean query = raw.isQuery();
        if (!raw.round() && name.equals("array")) {
            written.add(new Piece.Group(false, rewrite(raw.pieces())));
        } else if (!raw.round()) {
            subscript(Piece.join(rewrite(raw.pieces())));
        } else if (name.equals("cast")) {
            explicitCast(raw.pieces());
        } else if (follows("in") && EmptyCatalogs.giveNoRows(raw.pieces())) {
            boolean negated =
                    written.size() > 1 && written.get(written.size() - 2).is("not");
            written.add(new Piece.Done(negated ? "(NULL) IS NOT FALSE" : "(NULL) IS TRUE"));
        } else if (EmptyCatalogs.giveNoRows(raw.pieces())
                && !written.isEmpty()
                && !written.getLast().isAny(BEFORE_A_SET)
                && !name.equals("array")
                && !inFrom) {
            // Unlike a column of a SELECT, this takes whatever type is expected.
            written.add(new Piece.Done("NULL"));
        } else if (name.equals("any")
                && !query
                && written.size() > 2
                && written.get(written.size() - 2).is("=")) {
            anyOf(raw.pieces());
        } else {
            List<Piece> inside = rewrite(raw.pieces());
            call(
                            name,
                            raw,
                            (query ? List.of(inside) : Piece.items(inside))
                                    .stream().map(Piece::join).toList())
                    .ifPresentOrElse(
                            result -> replaceCall(name, result), () -> written.add(new Piece.Group(true, inside)));
        }
    }

    /** A series is only served as far as it can count the elements of an array. */
    private Optional<Piece> call(String name, Piece.Group raw, List<String> arguments) {
        if (!arguments.isEmpty()
                && NUMBERS.matcher(arguments.getFirst()).matches()
                && Functions.exists(name + "_number")) {
            return Functions.call(name + "_number", arguments);
        }
        if (!name.equals("generate_series") || arguments.size() != 2) {
            return Functions.call(name, arguments);
        }
        String first = arguments.getFirst();
        String last = arguments.getLast();
        boolean fromOne = first.equals("1") || raw.pieces().getFirst().is("array_lower");
        boolean brief = last.matches("\\d\\d?")
                ? Integer.parseInt(last) <= LONGEST_ARRAY
                : raw.pieces().stream().anyMatch(piece -> piece.is("array_upper"));
        return fromOne && brief ? Functions.call("shunt_positions", List.of(last)) : Optional.empty();
    }

    /** In FROM, a function's alias also names its one column. */
    private void replaceCall(String name, Piece result) {
        drop(written.size() > 2 && written.get(written.size() - 2).is(".") ? 3 : 1);
        if (!inFrom) {
            written.add(result);
            return;
        }
        boolean givesRows = Set.of("unnest", "generate_series", KEYWORD_LIST).contains(name);
        written.add(givesRows ? result : new Piece.Done("(SELECT " + result.sql() + ")"));
        if (!rest.isEmpty() && rest.peek().is("as")) {
            rest.remove();
        }
        boolean named = !rest.isEmpty()
                && rest.peek().name().isPresent()
                && !rest.peek().isAny(AFTER_A_TABLE);
        String alias = '"' + (named ? takeName() : name).replace("\"", "\"\"") + '"';
        written.add(new Piece.Done("AS " + alias
                + (rest.peek() instanceof Piece.Group
                        ? rest.remove().sql()
                        : name.equals(KEYWORD_LIST) ? "" : "(" + alias + ")")));
    }

    private void explicitCast(List<Piece> inside) {
        int as = Piece.find(inside, 0, piece -> piece.is("as"));
        if (as == inside.size()) {
            throw malformed();
        }
        var pieces = new ArrayList<Piece>(List.of(new Piece.Group(true, inside.subList(0, as))));
        pieces.addAll(Piece.parse("::"));
        pieces.addAll(inside.subList(as + 1, inside.size()));
        drop(1);
        written.add(new Piece.Done("(" + Piece.join(rewrite(withLiteralBare(pieces))) + ")"));
    }

    /** A name that is cast to {@code regclass} is looked up at once, which needs to see that it is a literal. */
    private static List<Piece> withLiteralBare(List<Piece> cast) {
        return cast.getFirst() instanceof Piece.Group(var _, List<Piece> operand) && operand.size() == 1
                ? Lists.concatenate(operand, cast.subList(1, cast.size()))
                : cast;
    }

    private boolean follows(String spelling) {
        return !written.isEmpty() && written.getLast().is(spelling);
    }

    private void subscript(String position) {
        String array = takeOperand();
        Piece element = Functions.require("shunt_subscript", array, position);
        written.add(!NUMBERS.matcher(array).matches() ? element : new Piece.Done("(" + element.sql() + "::int)"));
    }

    /** The only record is that of an expanded array: an element {@code x}, and its place {@code n}. */
    private void field(String name) {
        written.add(new Piece.Done("("
                + Functions.require("shunt_nth", takeOperand(), name.equals("x") ? "1" : "2")
                        .sql() + "::int)"));
    }

    private void collate(String collation) {
        if (!collation.equals("default")) {
            written.add(new Piece.Done("COLLATE \"" + collation.replace("\"", "\"\"") + '"'));
        }
    }

    private void cast() {
        String type = takeName();
        if (rest.peek() instanceof Piece.Group(boolean round, List<Piece> bounds) && !round && bounds.isEmpty()) {
            // An array stays its text.
            rest.remove();
        } else if (type.equals("regclass") && !isLiteral() && isCastToOid()) {
            written.add(Functions.require("shunt_relation", takeOperand()));
        } else if (!OID_TYPES.contains(type)) {
            written.add(new Piece.Token(TokenKind.PUNCTUATION, "::", "::"));
            written.add(new Piece.Token(TokenKind.WORD, type, TYPES.getOrDefault(type, type)));
        } else if (type.equals("regclass")
                && !written.isEmpty()
                && written.getLast() instanceof Piece.Token(TokenKind kind, String name, var _)
                && kind == TokenKind.STRING) {
            drop(1);
            written.add(new Piece.Done(Long.toString(Oids.ofWritten(name))));
        } else {
            written.add(Functions.require(type, takeOperand()));
        }
    }

    private boolean isLiteral() {
        return !written.isEmpty() && written.getLast() instanceof Piece.Token token && token.kind() == TokenKind.STRING;
    }

    private boolean isCastToOid() {
        return Piece.join(rest.stream().limit(2).toList()).equalsIgnoreCase(":: oid");
    }

    /** Without its schema. */
    private String takeName() {
        String name = Optional.ofNullable(rest.poll()).flatMap(Piece::name).orElseThrow(OperandRewriter::malformed);
        if (!rest.isEmpty() && rest.peek().is(".")) {
            rest.remove();
            return takeName();
        }
        return name;
    }

    /** The column, literal, call or group that was written last, with its casts. */
    private String takeOperand() {
        if (written.isEmpty()) {
            throw malformed();
        }
        Piece last = written.removeLast();
        if (written.isEmpty()) {
            return last.sql();
        }
        Piece before = written.getLast();
        if (before.is(".") || before.is("::")) {
            drop(1);
            return takeOperand() + before.sql() + last.sql();
        }
        return last instanceof Piece.Group && before.name().isPresent() && !before.isAny(KEYWORDS)
                ? takeOperand() + last.sql()
                : last.sql();
    }

    private void drop(int count) {
        written.subList(written.size() - count, written.size()).clear();
    }

    private static SqlException malformed() {
        return new SqlException(SqlState.SYNTAX_ERROR, "syntax error in a query of the system tables");
    }
}
