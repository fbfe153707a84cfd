package dev.shunt.system.dialect;

import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Rewrites that take a whole SELECT. They do not look inside brackets. */
final class Selects {
    static final Set<String> SET_OPERATORS = Set.of("union", "intersect", "except");
    static final Set<String> AFTER_FROM = Set.of("where", "group", "having", "order", "limit");
    private static final Set<String> BEFORE_A_TABLE = Set.of("from", "join", "table");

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
        if (EmptyCatalogs.giveNoRows(select) || EmptyCatalogs.giveNulls(select)) {
            return EmptyCatalogs.standIn(select);
        }
        int from = Piece.find(select, 0, piece -> piece.is("from"));
        return Lists.concatenate(named(select.subList(0, from)), select.subList(from, select.size()));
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

    /** The names that stand where a table does, at any depth. */
    static Stream<String> tables(List<Piece> pieces) {
        return tables(pieces, false);
    }

    private static Stream<String> tables(List<Piece> pieces, boolean startsInFrom) {
        var tables = new ArrayList<String>();
        boolean inFrom = startsInFrom;
        for (int at = 0; at < pieces.size(); at++) {
            Piece piece = pieces.get(at);
            inFrom = piece.isAny(BEFORE_A_TABLE) || (inFrom && !piece.is("select") && !piece.isAny(AFTER_FROM));
            boolean table = inFrom && standsAsTable(pieces, at);
            if (piece instanceof Piece.Group group) {
                tables(group.pieces(), table).forEach(tables::add);
            } else if (table) {
                piece.name().ifPresent(tables::add);
            }
        }
        return tables.stream();
    }

    /** Of a piece in a FROM clause. */
    static boolean standsAsTable(List<Piece> pieces, int at) {
        if (at == 0) {
            return true;
        }
        Piece before = pieces.get(at - 1);
        return before.isAny(BEFORE_A_TABLE)
                || before.is(",")
                || before.is("only")
                || (before.is(".") && at > 1 && pieces.get(at - 2).name().equals(Optional.of("pg_catalog")));
    }

    static Stream<Piece> flattened(List<Piece> pieces) {
        return pieces.stream()
                .flatMap(piece -> piece instanceof Piece.Group group ? flattened(group.pieces()) : Stream.of(piece));
    }
}
