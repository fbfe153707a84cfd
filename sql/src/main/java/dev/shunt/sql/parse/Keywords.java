package dev.shunt.sql.parse;

import java.util.Set;

final class Keywords {
    /** Words that name an output column only after AS. */
    static final Set<String> LABELS_NEEDING_AS = words("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union varying
            where window with within without year
            """);

    /** Functions that are called without parentheses. */
    static final Set<String> BARE_FUNCTIONS = words("""
            current_catalog current_date current_role current_schema current_time current_timestamp current_user
            localtime localtimestamp session_user user
            """);

    /** PostgreSQL's other statements, which are refused by name instead of as bad syntax. */
    static final Set<String> COMMANDS = words("""
            abort alter analyze begin call checkpoint close cluster comment commit copy create deallocate declare
            delete discard do drop end execute explain fetch grant import insert listen load lock merge move notify
            prepare reassign refresh reindex release reset revoke rollback savepoint security select set show start
            truncate unlisten update vacuum
            """);

    private Keywords() {}

    static Set<String> words(String list) {
        return Set.of(list.strip().split("\\s+"));
    }
}
