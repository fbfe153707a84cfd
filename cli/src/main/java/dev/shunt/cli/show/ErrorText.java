package dev.shunt.cli.show;

import dev.shunt.algebra.SourceFile;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Shows the line that an error in a definition points at, with a caret under the place. */
public final class ErrorText {
    private static final Pattern PLACE = Pattern.compile("(.+?):(\\d+):(\\d+): (.*)", Pattern.DOTALL);
    private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|[\\p{L}\\p{N}_]+");

    private ErrorText() {}

    /** The path is given from where the user stands, so that an editor can open it. Other messages stay as they are. */
    public static String of(String message, Path folder, List<SourceFile> sources, Palette palette) {
        Matcher place = PLACE.matcher(message);
        if (!place.matches()) {
            return message;
        }
        int line = Integer.parseInt(place.group(2));
        int column = Integer.parseInt(place.group(3));
        return sources.stream()
                .filter(file -> file.path().equals(place.group(1)))
                .findFirst()
                // The place may be in the live text of that file, or in a merge of the two.
                .filter(file -> Stream.of(file.text().split("\n", -1))
                        .skip(line - 1L)
                        .limit(1)
                        .anyMatch(text -> text.codePointCount(0, text.length()) >= column - 1))
                .map(file -> palette.bold(folder.resolve(file.path()) + ":" + line + ":" + column + ": ")
                        + place.group(4) + "\n"
                        + excerpt(file.text().split("\n", -1)[line - 1], line, column, palette))
                .orElse(message);
    }

    private static String excerpt(String text, int line, int column, Palette palette) {
        int start = text.offsetByCodePoints(0, column - 1);
        Matcher word = WORD.matcher(text).region(start, text.length());
        int length = word.lookingAt() ? text.codePointCount(start, word.end()) : 1;
        // Tabs stay tabs, so that the caret lines up however wide they are.
        String indent = text.substring(0, start).replaceAll("[^\t]", " ");
        return palette.faint(Words.format("%5d | ", line)) + text.stripTrailing() + "\n" + palette.faint("      | ")
                + indent + palette.red("^".repeat(length));
    }
}
