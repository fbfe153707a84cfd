package dev.shunt.algebra;

import java.util.Optional;

/** A definition's word that a base table, or if {@code column} is present that column of it, has its values from another name. */
public record Renaming(String table, Optional<String> column, String formerName, Kind kind) {
    public enum Kind {
        RENAMED("renamed from"),
        /** A new table starts with the other's rows. */
        SPLIT("split from"),
        /** A live table's new columns come from the other. */
        MERGED("merged with");

        private final String words;

        Kind(String words) {
            this.words = words;
        }

        /** Those that begin its comment. */
        public String words() {
            return words;
        }
    }

    public Renaming(String table, Optional<String> column, String formerName) {
        this(table, column, formerName, Kind.RENAMED);
    }
}
