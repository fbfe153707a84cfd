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

/** Rewrites the calls, casts and vectors of the catalogs, from left to right. Each looks back at what has been written. */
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

    /** The functions that give the OID for a name, by the type that it is cast to. */
    private static final Map<String, String> FINDERS =
            Map.of("regclass", "shunt_relation", "regtype", "shunt_type", "regnamespace", "shunt_namespace");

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
    private static final Set<String> ENDS_OF_FROM =
            Set.of("select", "on", "where", "group", "having", "order", "limit");
    private static final Set<String> BEFORE_A_SET =
            Set.of("in", "exists", "any", "all", "from", "join", "lateral", "as", "union", "intersect", "except");

    /**
     * The catalogs' vectors, also under the drivers' aliases. They are texts such as "1 2", since they print so. An array
     * can have such a name too, so what is written for them goes by the type.
     */
    private static final String VECTOR_NAME = "(\"?\\w+\"?\\s*\\.\\s*)*\"?(\\w+_)?ind(key|option|class)\"?";

    private static final String VECTOR_CAST = "shunt_if_text(%1$s, %1$s, %1$s::%2$s[])";
    private static final Pattern VECTOR =
            Pattern.compile("(?i)[\\s(]*(" + VECTOR_NAME + "|shunt_if_text\\(([^,]+), \\5, \\5::\\w+\\[]\\))[\\s)]*");

    /** The functions to which it does not matter that a vector is subscripted from 0. */
    private static final Set<String> OF_ELEMENTS =
            Set.of("unnest", "cardinality", "array_length", "array_to_string", "_pg_expandarray");

    private static final Set<String> QUANTIFIERS = Set.of("any", "some", "all");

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
        } else if (piece.is("recursive") && EmptyCatalogs.areReadBy(List.copyOf(rest))) {
            // Clients recurse only through catalogs that are empty here, and the parts that read those have been
            // replaced.
        } else {
            written.add(piece);
        }
    }

    private void group(Piece.Group raw) {
        String name = written.isEmpty() ? "" : written.getLast().name().orElse("");
        boolean query = raw.isQuery();
        boolean subscript = !raw.round() && raw.pieces().stream().noneMatch(piece -> piece.is(":"));
        if (subscript && followsVector()) {
            written.add(Functions.require("shunt_subscript", takeOperand(), Piece.join(rewrite(raw.pieces()))));
        } else if (subscript && name.equals("typname")) {
            written.add(Functions.require("shunt_character", takeOperand(), Piece.join(rewrite(raw.pieces()))));
        } else if (!raw.round()) {
            written.add(new Piece.Group(false, rewrite(raw.pieces())));
        } else if (name.equals("cast")) {
            explicitCast(raw.pieces());
        } else if (follows("in") && EmptyCatalogs.giveNoRows(raw.pieces())) {
            boolean negated =
                    written.size() > 1 && written.get(written.size() - 2).is("not");
            written.add(new Piece.Done(negated ? "(NULL) IS NOT FALSE" : "(NULL) IS TRUE"));
        } else if (EmptyCatalogs.readNoRows(raw.pieces())
                && !written.isEmpty()
                && !written.getLast().isAny(BEFORE_A_SET)
                && !name.equals("array")
                && !inFrom) {
            // Unlike a column of a SELECT, this takes whatever type is expected.
            written.add(new Piece.Done("NULL"));
        } else {
            List<Piece> inside = rewrite(raw.pieces());
            List<String> arguments = (query ? List.of(inside) : Piece.items(inside))
                    .stream().map(Piece::join).toList();
            call(name.equals("to_regtype") && followsOidEquals(1) ? "shunt_type" : name, arguments, inside);
        }
    }

    /** The name has been written, and need not be a function's. */
    private void call(String name, List<String> arguments, List<Piece> inside) {
        boolean ofVector =
                !arguments.isEmpty() && VECTOR.matcher(arguments.getFirst()).matches();
        if (ofVector && (OF_ELEMENTS.contains(name) || QUANTIFIERS.contains(name))) {
            List<String> converted = Lists.concatenate(
                    List.of(Functions.require("shunt_elements", arguments.getFirst())
                            .sql()),
                    arguments.subList(1, arguments.size()));
            call(name, converted, List.of(new Piece.Done(String.join(", ", converted))));
            return;
        }
        Functions.call(ofVector && Functions.exists(name + "_of_vector") ? name + "_of_vector" : name, arguments)
                .ifPresentOrElse(result -> replaceCall(name, result), () -> written.add(new Piece.Group(true, inside)));
    }

    /** In FROM, a function's alias also names its one column. */
    private void replaceCall(String name, Piece result) {
        drop(written.size() > 2 && written.get(written.size() - 2).is(".") ? 3 : 1);
        if (!inFrom) {
            written.add(result);
            return;
        }
        if (!follows("lateral")) {
            written.add(new Piece.Done("LATERAL"));
        }
        written.add(name.equals(KEYWORD_LIST) ? result : new Piece.Done("(SELECT " + result.sql() + ")"));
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
        if (followsOidEquals(0) && pieces.getLast().isAny(FINDERS.keySet())) {
            // What it means depends on the comparison, so it is read again in its place.
            withLiteralBare(pieces).reversed().forEach(rest::addFirst);
            return;
        }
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

    private boolean followsVector() {
        return !written.isEmpty() && VECTOR.matcher(written.getLast().sql()).matches();
    }

    /** The only record is that of an expanded array: an element {@code x}, and its place {@code n}. */
    private void field(String name) {
        written.add(new Piece.Done("((" + takeOperand() + ")[" + (name.equals("x") ? 1 : 2) + "])"));
    }

    private void collate(String collation) {
        if (!collation.equals("default")) {
            written.add(new Piece.Done("COLLATE \"" + collation.replace("\"", "\"\"") + '"'));
        }
    }

    private void cast() {
        String type = takeName();
        boolean array =
                rest.peek() instanceof Piece.Group(boolean round, List<Piece> bounds) && !round && bounds.isEmpty();
        if (array && followsVector()) {
            // It is still subscripted from 0, as no other array is.
            rest.remove();
            written.add(new Piece.Done(VECTOR_CAST.formatted(takeOperand(), TYPES.getOrDefault(type, type))));
        } else if (type.equals("regtype") && isLiteral() && (array || followsWhen())) {
            String names = ((Piece.Token) written.removeLast()).value();
            if (array) {
                rest.remove();
            }
            written.add(new Piece.Done(array ? Oids.ofTypes(names) : Oids.ofType(names)));
        } else if (array && FINDERS.containsKey(type)) {
            written.add(new Piece.Done(":: bigint"));
        } else if (type.equals("regclass") && !isLiteral() && isCastToOid()) {
            written.add(Functions.require("shunt_relation", takeOperand()));
        } else if (!FINDERS.containsKey(type)) {
            written.add(new Piece.Token(TokenKind.PUNCTUATION, "::", "::"));
            written.add(new Piece.Token(TokenKind.WORD, type, TYPES.getOrDefault(type, type)));
        } else if (type.equals("regclass")
                && !written.isEmpty()
                && written.getLast() instanceof Piece.Token(TokenKind kind, String name, var _)
                && kind == TokenKind.STRING) {
            drop(1);
            written.add(new Piece.Done(Oids.ofWritten(name)));
        } else {
            String operand = takeOperand();
            written.add(Functions.require(followsOidEquals(0) && !isCastOn() ? FINDERS.get(type) : type, operand));
        }
    }

    /** A type, a schema or a relation is written as its name, unless it is compared with an OID. The last so many pieces are its own. */
    private boolean followsOidEquals(int own) {
        int end = written.size() - own;
        return end > 1 && written.get(end - 1).is("=") && Oids.isColumn(written.get(end - 2));
    }

    /** Whether the literal that was written last is a whole case of {@code CASE atttypid WHEN}. */
    private boolean followsWhen() {
        return written.size() > 1
                && written.get(written.size() - 2).is("when")
                && !rest.isEmpty()
                && rest.peek().is("then");
    }

    private boolean isCastOn() {
        return !rest.isEmpty() && rest.peek().is("::");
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
