package dev.shunt.sql;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.SourceError;

/** An error in one definition of a graph. Its offset counts from the start of the file. */
public record Mistake(SourceFile file, Definition definition, SourceError error) {
    /** With its path, line and column. */
    String message() {
        return new Declaration(file, definition).placeOf(error) + ": " + error.getMessage();
    }
}
