package dev.shunt.system.dialect;

import dev.shunt.sql.scan.TokenKind;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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
    private static final int LONGEST_ARRAY = 32;

    private final Deque<Piece> rest;
    private final List<Piece> written = new ArrayList<>();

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
        } else if ((piece.is("current_schema") || piece.is("current_catalog"))
                && !(rest.peek() instanceof Piece.Group)) {
            written.add(Functions.require(piece.is("current_schema") ? "current_schema" : "current_database"));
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
        } else {
            written.add(Functions.require("shunt_contains", Piece.join(rewrite(array)), takeOperand()));
        }
    }

    private void group(Piece.Group raw) {
        String name = written.isEmpty() ? "" : written.getLast().name().orElse("");
        boolean query = !raw.pieces().isEmpty() && raw.pieces().getFirst().is("select");
        if (!raw.round()) {
            subscript(Piece.join(rewrite(raw.pieces())));
        } else if (name.equals("any")
                && !query
                && written.size() > 2
                && written.get(written.size() - 2).is("=")) {
            anyOf(raw.pieces());
        } else {
            List<Piece> inside = rewrite(raw.pieces());
            call(
                            name,
                            (query ? List.of(inside) : Piece.items(inside))
                                    .stream().map(Piece::join).toList())
                    .ifPresentOrElse(
                            result -> replaceCall(name, result), () -> written.add(new Piece.Group(true, inside)));
        }
    }

    /** A series is only served as far as it can count the elements of an array. */
    private Optional<Piece> call(String name, List<String> arguments) {
        if (!name.equals("generate_series")
                || arguments.size() != 2
                || !arguments.getFirst().equals("1")) {
            return Functions.call(name, arguments);
        }
        String last = arguments.getLast();
        boolean brief =
                last.matches("\\d\\d?") ? Integer.parseInt(last) <= LONGEST_ARRAY : last.contains("pg_catalog,public");
        return brief ? Functions.call("shunt_positions", List.of(last)) : Optional.empty();
    }

    /** In FROM, a function's alias also names its one column. */
    private void replaceCall(String name, Piece result) {
        drop(written.size() > 2 && written.get(written.size() - 2).is(".") ? 3 : 1);
        written.add(result);
        if ((name.equals("unnest") || name.equals("generate_series")) && !rest.isEmpty()) {
            if (rest.peek().is("as")) {
                rest.remove();
            }
            String alias = takeName();
            written.add(new Piece.Done("AS " + alias
                    + (rest.peek() instanceof Piece.Group ? rest.remove().sql() : "(" + alias + ")")));
        }
    }

    /** Schemas are the only text that the catalogs' queries take from an array. */
    private void subscript(String position) {
        String array = takeOperand();
        Piece element = Functions.require("shunt_subscript", array, position);
        written.add(array.contains("pg_catalog,public") ? element : new Piece.Done("(" + element.sql() + "::int)"));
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
        if (!OID_TYPES.contains(type)) {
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
