package dev.shunt.system.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Rewrites that take a whole SELECT. They do not look inside brackets, but for calls in the select list. */
final class Selects {
    static final Set<String> SET_OPERATORS = Set.of("union", "intersect", "except");
    static final Set<String> AFTER_FROM = Set.of("where", "group", "having", "order", "limit");
    private static final Set<String> REPEATING = Set.of("unnest", "generate_subscripts");
    private static final String EXPAND = "_pg_expandarray";

    private Selects() {}

    static List<Piece> rewrite(List<Piece> pieces) {
        var result = new ArrayList<Piece>();
        for (int start = 0; start < pieces.size(); ) {
            int select = Piece.find(pieces, start, piece -> piece.is("select"));
            int end = Piece.find(pieces, select, piece -> piece.isAny(SET_OPERATORS));
            boolean lastOfSeveral = start > 0 && end == pieces.size();
            end = lastOfSeveral ? Piece.find(pieces, select, piece -> piece.is("order") || piece.is("limit")) : end;
            result.addAll(pieces.subList(start, select));
            result.addAll(block(pieces.subList(select, end)));
            start = end;
        }
        return result;
    }

    private static List<Piece> block(List<Piece> select) {
        int from = Piece.find(select, 0, piece -> piece.is("from"));
        if (from == select.size()) {
            return named(select);
        }
        int afterFrom = Piece.find(select, from, piece -> piece.isAny(AFTER_FROM));
        if (EmptyCatalogs.giveNoRows(select)) {
            return EmptyCatalogs.standIn(select);
        }
        var arrays = new ArrayList<String>();
        var result = new ArrayList<>(expanded(named(select.subList(0, from)), arrays));
        result.addAll(select.subList(from, afterFrom));
        if (!arrays.isEmpty()) {
            result.addAll(Piece.parse(", LATERAL (SELECT n FROM shunt.numbers WHERE numbers.n <= cardinality("
                    + arrays.getFirst() + ")) AS \"#expanded\" (\"#place\")"));
        }
        result.addAll(select.subList(afterFrom, select.size()));
        return result;
    }

    /** A column that is a call keeps the function's name, though the call is about to be replaced. */
    private static List<Piece> named(List<Piece> list) {
        var result = new ArrayList<Piece>();
        int start = 1;
        for (int at = 0; at < list.size(); at++) {
            result.add(list.get(at));
            start = list.get(at).is(",") ? at + 1 : start;
            boolean alone =
                    (at == start + 1 || (at == start + 3 && list.get(start).is("pg_catalog")))
                            && (at + 1 == list.size() || list.get(at + 1).is(","));
            if (alone && list.get(at) instanceof Piece.Group) {
                list.get(at - 1)
                        .name()
                        .filter(Functions::exists)
                        .ifPresent(name -> result.add(new Piece.Done("AS \"" + name + '"')));
            }
        }
        return result;
    }

    /** Expanding an array in the select list repeats the row for each element. It becomes a join with their places. */
    private static List<Piece> expanded(List<Piece> pieces, List<String> arrays) {
        var result = new ArrayList<Piece>();
        for (Piece piece : pieces) {
            if (!(piece instanceof Piece.Group group) || group.isQuery()) {
                result.add(piece);
            } else if (result.size() >= 3 && result.getLast().is(EXPAND)) {
                arrays.add(Piece.join(group.pieces()));
                result.subList(result.size() - 3, result.size()).clear();
                result.addAll(Piece.parse("(shunt_nth(" + arrays.getLast() + ", \"#place\") || ',' || \"#place\")"));
            } else if (!result.isEmpty()
                    && result.getLast().isAny(REPEATING)
                    && !group.pieces().isEmpty()) {
                String array = Piece.join(Piece.items(group.pieces()).getFirst());
                arrays.add(array);
                String call = result.removeLast().is("unnest") ? "shunt_element" : "shunt_position";
                result.addAll(Piece.parse(call + "(" + array + ", \"#place\")"));
            } else {
                result.add(new Piece.Group(group.round(), expanded(group.pieces(), arrays)));
            }
        }
        return result;
    }

    static Stream<Piece> flattened(List<Piece> pieces) {
        return pieces.stream()
                .flatMap(piece -> piece instanceof Piece.Group group ? flattened(group.pieces()) : Stream.of(piece));
    }
}
