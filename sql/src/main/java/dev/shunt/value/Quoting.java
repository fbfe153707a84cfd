package dev.shunt.value;

import java.util.Set;
import java.util.regex.Pattern;

/** Writes names and texts so that SQL reads them back, as PostgreSQL's {@code quote_ident} and {@code quote_literal} do. */
public final class Quoting {
    /** Words that name a table or column only in quotes. */
    public static final Set<String> RESERVED = words("""
            all analyse analyze and any array as asc asymmetric authorization binary both case cast check collate
            collation column concurrently constraint create cross current_catalog current_date current_role
            current_schema current_time current_timestamp current_user default deferrable desc distinct do else end
            except false fetch for foreign freeze from full grant group having ilike in initially inner intersect into
            is isnull join lateral leading left like limit localtime localtimestamp natural not notnull null offset on
            only or order outer overlaps placing primary references returning right select session_user similar some
            symmetric table tablesample then to trailing true union unique user using variadic verbose when where
            window with
            """);

    /** Words that may name a column, but not a function or a type. PostgreSQL quotes them too. */
    private static final Set<String> COLUMN_KEYWORDS = words("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout
            int integer interval least national nchar none normalize nullif numeric out overlay position precision real
            row setof smallint substring time timestamp treat trim values varchar xmlattributes xmlconcat xmlelement
            xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable
            """);

    private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

    private Quoting() {}

    public static String name(String name) {
        return PLAIN.matcher(name).matches() && !RESERVED.contains(name) && !COLUMN_KEYWORDS.contains(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String literal(String text) {
        return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    private static Set<String> words(String list) {
        return Set.of(list.strip().split("\\s+"));
    }
}
