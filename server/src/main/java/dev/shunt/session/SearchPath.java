package dev.shunt.session;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.system.dialect.Oids;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The schemas in which a statement's bare names are looked for, in order. */
record SearchPath(List<String> schemas) {
    private static final String PUBLIC = "public";
    private static final String SYSTEM = "pg_catalog";
    private static final Pattern ENTRY = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^\\s,]+");

    static SearchPath of(String setting, String user) {
        return new SearchPath(ENTRY.matcher(setting)
                .results()
                .map(SearchPath::unquoted)
                .map(schema -> schema.equals("$user") ? user : schema)
                .toList());
    }

    /** Whether a migration can turn a bare name that meant this table to another, while this one stays as it is. */
    boolean canShadow(String table) {
        int dot = table.indexOf('.');
        return schemas.indexOf(dot < 0 ? PUBLIC : table.substring(0, dot)) > 0;
    }

    Schema over(Catalog names) {
        return new Searched(this, names);
    }

    private static String unquoted(MatchResult entry) {
        return entry.group(1) == null
                ? entry.group().toLowerCase(Locale.ROOT)
                : entry.group(1).replace("\"\"", "\"");
    }

    private static String in(String schema, String name) {
        return schema.equals(PUBLIC) ? name : schema + "." + name;
    }

    private record Searched(SearchPath path, Catalog names) implements Schema {
        @Override
        public String resolve(String bareName) {
            // A catalog's own spelling of a qualified name, in one pair of quotes.
            if (bareName.contains(".")) {
                return bareName;
            }
            for (String schema : path.schemas) {
                if (names.fields(in(schema, bareName)).isPresent()) {
                    return in(schema, bareName);
                }
            }
            if (names.fields(in(SYSTEM, bareName)).isPresent()) {
                return in(SYSTEM, bareName);
            }
            return in(
                    path.schemas.contains(PUBLIC)
                            ? PUBLIC
                            : path.schemas.stream().findFirst().orElse(""),
                    bareName);
        }

        @Override
        public List<String> currentSchemas() {
            return path.schemas.stream()
                    .filter(schema -> schema.equals(PUBLIC)
                            || names.relations().keySet().stream().anyMatch(name -> name.startsWith(schema + ".")))
                    .distinct()
                    .toList();
        }

        @Override
        public long oidOf(String bareName) {
            String name = resolve(bareName);
            int dot = name.indexOf('.');
            return bareName.startsWith("pg_") && names.table(name).isEmpty()
                    ? Oids.of(SYSTEM, bareName)
                    : Oids.of(dot < 0 ? PUBLIC : name.substring(0, dot), name.substring(dot + 1));
        }

        @Override
        public void requireSetting(String name) {
            Setting.named(name);
        }

        @Override
        public Optional<List<Field>> fields(String name) {
            return names.fields(name);
        }

        @Override
        public Optional<TableDefinition> table(String name) {
            return names.table(name);
        }
    }
}
