package dev.shunt.sql.text;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.Mistake;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.value.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A stored graph without the views, indexes and grants that do not bind. Before feature level 5, two migrations could leave such a
 * graph live, and its tables must still be backed up and restored.
 *
 * @param leftOut the error of each, by its name
 */
public record ValidPart(List<SourceFile> files, Map<String, String> leftOut) {
    /** A literal, up to the hyphen of an end that may be a time or a zone. */
    private static final Pattern BEFORE_ZONE = Pattern.compile("'[^']*\\d(?=-\\d\\d?(?::?\\d\\d){0,2}\\s*')");

    public static ValidPart of(List<SourceFile> graph) {
        var reader = new GraphReader();
        var leftOut = new LinkedHashMap<String, String>();
        List<SourceFile> files = withZonesSetApart(GraphText.mended(graph), reader);
        List<Mistake> mistakes = reader.mistakesIn(files);
        while (!mistakes.isEmpty() && mistakes.stream().allMatch(ValidPart::costsNoRows)) {
            mistakes.forEach(mistake -> leftOut.putIfAbsent(
                    mistake.definition().name().text(), mistake.error().getMessage()));
            files = new GraphText(files)
                    .with(leftOut.keySet().stream()
                            .map(name -> new DefinitionEdit(name, Optional.empty(), Optional.empty()))
                            .toList());
            mistakes = reader.mistakesIn(files);
        }
        return new ValidPart(files, leftOut);
    }

    /** Releases up to 0.4 took the end of {@code '2024-03-05-05:00'} for a zone. A space keeps that meaning. */
    private static List<SourceFile> withZonesSetApart(List<SourceFile> files, GraphReader reader) {
        for (Mistake mistake : reader.mistakesIn(files)) {
            String text = mistake.file().text();
            Matcher literal = BEFORE_ZONE.matcher(text);
            if (mistake.error().state() == SqlState.INVALID_DATETIME_FORMAT
                    && literal.find(mistake.error().offset())
                    && literal.start() == text.indexOf('\'', mistake.error().offset())) {
                var spaced = new SourceFile(
                        mistake.file().path(),
                        new StringBuilder(text).insert(literal.end(), ' ').toString());
                return withZonesSetApart(
                        files.stream()
                                .map(file -> file.equals(mistake.file()) ? spaced : file)
                                .toList(),
                        reader);
            }
        }
        return files;
    }

    private static boolean costsNoRows(Mistake mistake) {
        return switch (mistake.definition()) {
            case Definition.View _, Definition.Index _, Definition.Granting _ -> true;
            case Definition.Table _, Definition.TimeZone _, Definition.Faulty _ -> false;
        };
    }
}
