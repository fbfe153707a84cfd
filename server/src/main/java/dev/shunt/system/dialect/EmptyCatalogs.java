package dev.shunt.system.dialect;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Knows the SELECTs that can have no rows, as they ask for what Shunt does not have. Nothing else in such a SELECT matters,
 * which spares us those catalogs' columns and the functions over them.
 */
final class EmptyCatalogs {
    private static final Set<String> NAMES = Set.of("""
            pg_amop pg_amproc pg_auth_members pg_cast pg_conversion pg_default_acl pg_enum pg_event_trigger
            pg_foreign_data_wrapper pg_foreign_server pg_foreign_table pg_inherits pg_init_privs pg_language pg_largeobject_metadata
            pg_operator pg_opfamily pg_options_to_table pg_partitioned_table pg_policies pg_policy pg_proc pg_publication
            pg_publication_namespace pg_publication_rel pg_rewrite pg_seclabels pg_sequence pg_sequences pg_statistic_ext
            pg_subscription pg_transform pg_trigger pg_ts_config pg_ts_dict pg_ts_parser pg_ts_template pg_user_mappings
            """.strip().split("\\s+"));

    private static final Set<String> AGGREGATES =
            Set.of("count", "sum", "min", "max", "avg", "bool_and", "bool_or", "every");

    private static final Set<String> COLLECTING = Set.of("array_agg", "string_agg", "json_agg", "jsonb_agg");

    private EmptyCatalogs() {}

    /** Takes what may be one SELECT, from that word on. */
    static boolean giveNoRows(List<Piece> select) {
        return readNoRows(select) && !collectsAll(select);
    }

    /** Whether it has one row, in which every column is an aggregate that is NULL for no rows. */
    static boolean giveNulls(List<Piece> select) {
        return readNoRows(select)
                && collectsAll(select)
                && select.stream().noneMatch(piece -> piece.isAny(Set.of("having", "limit", "offset")))
                && Piece.items(selectList(select)).stream().allMatch(EmptyCatalogs::isCollectingCall);
    }

    private static boolean collectsAll(List<Piece> select) {
        return select.stream().noneMatch(piece -> piece.is("group")) && collects(selectList(select));
    }

    private static boolean collects(List<Piece> pieces) {
        return pieces.stream().noneMatch(piece -> piece.is("over"))
                && pieces.stream()
                        .anyMatch(piece -> piece.isAny(COLLECTING)
                                || (piece instanceof Piece.Group group
                                        && !group.isQuery()
                                        && collects(group.pieces())));
    }

    private static boolean isCollectingCall(List<Piece> item) {
        int call = Piece.find(item, 0, Piece.Group.class::isInstance);
        return call > 0
                && item.get(call - 1).isAny(COLLECTING)
                && (call == 1 || (call == 3 && item.get(1).is(".")))
                && (item.size() <= call + 2 || item.get(call + 1).is("as"));
    }

    private static List<Piece> selectList(List<Piece> select) {
        return select.subList(1, Piece.find(select, 0, piece -> piece.is("from")));
    }

    /** Whether its FROM and WHERE leave no rows, and it has no aggregate that needs a type or gives a number. */
    static boolean readNoRows(List<Piece> select) {
        int from = Piece.find(select, 0, piece -> piece.is("from"));
        if (from == select.size()
                || !select.getFirst().is("select")
                || select.stream().anyMatch(piece -> piece.isAny(Selects.SET_OPERATORS))
                || Selects.flattened(select.subList(0, from)).anyMatch(piece -> piece.isAny(AGGREGATES))) {
            return false;
        }
        int where = Piece.find(select, from, piece -> piece.isAny(Selects.AFTER_FROM));
        List<Piece> tables = select.subList(from, where);
        return joinsOne(tables)
                || (Selects.tables(tables).anyMatch("pg_constraint"::equals)
                        && asksForForeignKeys(select.subList(where, select.size())));
    }

    static boolean areReadBy(List<Piece> query) {
        return Selects.tables(query).anyMatch(NAMES::contains);
    }

    /** A SELECT with the same names and rows. What a star stands for is left out. */
    static List<Piece> standIn(List<Piece> select) {
        return Piece.parse(Piece.items(selectList(select)).stream()
                .map(item -> (isOid(item) ? "NULL::bigint AS " : "NULL AS ") + nameOf(item))
                .collect(Collectors.joining(", ", "SELECT ", giveNulls(select) ? "" : " WHERE false")));
    }

    /** Whether it is a column of OIDs, by which the stand-in may be joined. */
    private static boolean isOid(List<Piece> item) {
        List<Piece> value = item.subList(0, Piece.find(item, 0, piece -> piece.is("as")));
        return !value.isEmpty()
                && Oids.isColumn(value.getLast())
                && (value.size() == 1 || value.get(value.size() - 2).is("."));
    }

    private static String nameOf(List<Piece> item) {
        if (!item.isEmpty() && item.getLast().name().isPresent()) {
            return item.getLast().sql();
        }
        return item.size() > 1 && item.get(item.size() - 2).isAny(COLLECTING)
                ? item.get(item.size() - 2).sql()
                : "\"?column?\"";
    }

    private static boolean joinsOne(List<Piece> from) {
        if (from.stream().anyMatch(piece -> piece.is("right") || piece.is("full"))) {
            return false;
        }
        for (int at = 1; at < from.size() && !from.get(at).is("left"); at++) {
            Piece before = from.get(at - 1);
            if ((Selects.standsAsTable(from, at)
                            && from.get(at).name().filter(NAMES::contains).isPresent())
                    || ((before.is("from") || before.is("join"))
                            && from.get(at) instanceof Piece.Group group
                            && giveNoRows(group.pieces()))) {
                return true;
            }
        }
        return false;
    }

    /** Whether {@code contype = 'f'} is one of the conditions that all must hold. */
    private static boolean asksForForeignKeys(List<Piece> rest) {
        List<Piece> where =
                rest.subList(0, Piece.find(rest, Math.min(1, rest.size()), piece -> piece.isAny(Selects.AFTER_FROM)));
        if (where.stream().anyMatch(piece -> piece.is("or") || piece.is("case"))) {
            return false;
        }
        for (int start = 1; start < where.size(); ) {
            int end = Piece.find(where, start, piece -> piece.is("and"));
            if (Piece.join(where.subList(start, end)).matches("(\\S+ \\. )?\"?contype\"? = 'f'")) {
                return true;
            }
            start = end + 1;
        }
        return false;
    }
}
