package dev.shunt.upgrade;

import dev.shunt.admin.Backup;
import dev.shunt.admin.Json;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sql.text.ValidPart;
import java.util.LinkedHashMap;
import java.util.function.Consumer;

/** Brings what a released build saved in a backup up to date, as a conversion does for its folders. */
public final class ReleasedBackup {
    /** That of 0.2 and 0.3. */
    private static final int LAST_RELEASED_FORMAT = 3;

    private ReleasedBackup() {}

    /** @param commentary is told of each thing that is restored otherwise than it was saved */
    public static Backup.Contents restate(Backup.Contents saved, int format, Consumer<String> commentary) {
        Backup.Contents current = format > LAST_RELEASED_FORMAT ? saved : converted(saved, commentary);
        ValidPart valid = ValidPart.of(current.graph());
        valid.leftOut()
                .forEach((name, error) -> commentary.accept(
                        "Warning: %s is left out, as its saved text is not valid: %s. That text is in manifest.json: mend it, and apply it."
                                .formatted(name, error)));
        return new Backup.Contents(
                current.point(),
                current.version(),
                valid.files(),
                current.tables(),
                current.hasFailingViews(),
                current.sources(),
                current.users(),
                current.droppedNames(),
                current.hasAllDroppedNames(),
                current.shortfalls());
    }

    private static Backup.Contents converted(Backup.Contents saved, Consumer<String> commentary) {
        MisreadSql.Rewritten rewritten = MisreadSql.rewrite(saved.graph());
        rewritten.rewrites().forEach(rewrite -> commentary.accept(rewrite.describe()));
        var sources = new LinkedHashMap<>(saved.sources());
        sources.replaceAll((name, text) -> {
            commentary.accept(
                    "Source %s will read its tables again, as an earlier release wrote their rows.".formatted(name));
            return toBeReadAgain(text);
        });
        return new Backup.Contents(
                saved.point(),
                saved.version(),
                rewritten.graph(),
                saved.tables(),
                saved.hasFailingViews(),
                sources,
                saved.users());
    }

    /** The releases could leave a source's table with rows that its origin never had, and no record shows whether they did. */
    static String toBeReadAgain(String sourceRecord) {
        return Json.write(Json.read(sourceRecord, SourceRecord.class).toBeReadAgain());
    }
}
