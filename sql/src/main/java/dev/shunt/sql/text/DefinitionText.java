package dev.shunt.sql.text;

/**
 * One statement of a graph, with the comments that move with it.
 *
 * @param leading the blank lines and comments between the statement before and this one
 * @param sql the statement, without its semicolon. Only this decides whether a definition was edited
 * @param trailing the semicolon and the rest of its line, or after a file's last statement, the rest of the file
 */
public record DefinitionText(String path, String leading, String sql, String trailing) {
    String text() {
        return leading + sql + trailing;
    }
}
