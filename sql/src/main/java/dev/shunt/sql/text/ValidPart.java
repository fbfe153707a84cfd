package dev.shunt.sql.text;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.Mistake;
import dev.shunt.sql.syntax.Definition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A stored graph without the views, indexes and grants that do not bind. Before feature level 5, two migrations could leave such a
 * graph live, and its tables must still be backed up and restored.
 *
 * @param leftOut the error of each, by its name
 */
public record ValidPart(List<SourceFile> files, Map<String, String> leftOut) {
    public static ValidPart of(List<SourceFile> graph) {
        var reader = new GraphReader();
        var leftOut = new LinkedHashMap<String, String>();
        List<SourceFile> files = GraphText.mended(graph);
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

    private static boolean costsNoRows(Mistake mistake) {
        return switch (mistake.definition()) {
            case Definition.View _, Definition.Index _, Definition.Granting _ -> true;
            case Definition.Table _, Definition.TimeZone _, Definition.Faulty _ -> false;
        };
    }
}
