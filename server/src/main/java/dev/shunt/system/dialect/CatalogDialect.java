package dev.shunt.system.dialect;

import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Tells the queries that may need the system tables from all others, and rewrites what only the catalogs have. */
public final class CatalogDialect {
    private static final String NAMES =
            "pg_catalog|information_schema|current_(catalog|schema|user|role)|session_user|regclass";
    private static final String FUNCTIONS =
            "pg_\\w+|current_(database|schemas|setting)|set_config|version|to_regclass|has_\\w+_privilege|(obj|col)_description";
    private static final Pattern HINT = Pattern.compile(NAMES + "|shunt|" + FUNCTIONS, Pattern.CASE_INSENSITIVE);
    private static final Pattern NAME = Pattern.compile(NAMES);
    private static final Pattern FUNCTION = Pattern.compile(FUNCTIONS);
    private static final Set<String> ACTIONS = Set.of("set_config", "pg_cancel_backend");

    /**
     * @param actions names the calls that do something, by their column. That now holds their arguments
     * @param droppedParameters the types of those that only the original text has, by their index
     */
    public record Rewritten(String sql, Map<Integer, String> actions, Map<Integer, Type> droppedParameters) {}

    private CatalogDialect() {}

    /** Empty if the query names nothing of the system's. If there is nothing to rewrite, it comes back as it is. */
    public static Optional<Rewritten> rewrite(String query) {
        if (!HINT.matcher(query).find()) {
            return Optional.empty();
        }
        try {
            List<Piece> pieces = Piece.parse(query);
            if (!namesTheSystem(pieces) && Selects.tables(pieces).noneMatch(table -> table.startsWith("pg_"))) {
                return Optional.empty();
            }
            var actions = new TreeMap<Integer, String>();
            String rewritten = Piece.join(OperandRewriter.rewrite(withoutActions(pieces, actions)));
            return Optional.of(new Rewritten(
                    rewritten.equals(Piece.join(pieces)) ? query : rewritten,
                    actions,
                    DroppedParameters.of(pieces, Piece.parse(rewritten))));
        } catch (SourceError error) {
            throw new SqlException(error.state(), error.getMessage());
        }
    }

    private static boolean namesTheSystem(List<Piece> pieces) {
        for (int at = 0; at < pieces.size(); at++) {
            String name = pieces.get(at).name().orElse("");
            Piece next = at + 1 < pieces.size() ? pieces.get(at + 1) : null;
            if (NAME.matcher(name).matches()
                    || (name.equals("shunt") && next != null && next.is("."))
                    || (next instanceof Piece.Group && FUNCTION.matcher(name).matches())
                    || (pieces.get(at) instanceof Piece.Group group && namesTheSystem(group.pieces()))) {
                return true;
            }
        }
        return false;
    }

    /** An action anywhere else, or after a star, stays as it is, and is then refused as an unknown function. */
    private static List<Piece> withoutActions(List<Piece> query, Map<Integer, String> actions) {
        if (!query.getFirst().is("select") || query.stream().anyMatch(piece -> piece.isAny(Selects.SET_OPERATORS))) {
            return query;
        }
        int end = Piece.find(query, 0, piece -> piece.is("from") || piece.is("where"));
        var result = new ArrayList<>(query.subList(0, 1));
        List<List<Piece>> items = Piece.items(query.subList(1, end));
        boolean counted = true;
        for (int column = 0; column < items.size(); column++) {
            List<Piece> item = items.get(column);
            counted &= !item.isEmpty() && !item.getLast().is("*");
            List<Piece> call =
                    item.size() > 2 && item.getFirst().is("pg_catalog") ? item.subList(2, item.size()) : item;
            boolean whole = call.size() == 2 || (call.size() == 4 && call.get(2).is("as"));
            result.addAll(Piece.parse(column == 0 ? "" : ","));
            if (counted && whole && call.getFirst().isAny(ACTIONS) && call.get(1) instanceof Piece.Group) {
                String name = call.getFirst().name().orElseThrow();
                actions.put(column, name);
                result.addAll(Piece.parse("shunt_" + name + call.get(1).sql() + " AS "
                        + (call.size() == 4 ? call.getLast().sql() : name)));
            } else {
                result.addAll(item);
            }
        }
        result.addAll(query.subList(end, query.size()));
        return actions.isEmpty() ? query : result;
    }
}
