package dev.shunt.merge;

import dev.shunt.sql.text.DefinitionEdit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Who changed which definition, as far as the cluster remembers. */
public final class Authorship {
    private static final Duration RECENT = Duration.ofDays(14);
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+|[-+*/%<>=!|]+");
    private static final int MOST_NAMES = 8;

    private final List<PastMigration> newestFirst;
    private final long nowMillis;

    /** The migrations come in the order of their swaps. */
    public Authorship(List<PastMigration> migrations, long nowMillis) {
        this.newestFirst = migrations.reversed();
        this.nowMillis = nowMillis;
    }

    Optional<PastMigration> lastToEdit(String name) {
        return newestFirst.stream()
                .filter(migration -> migration.editOf(name).isPresent())
                .findFirst();
    }

    /** Puts the name that was edited last first. */
    Comparator<String> byLastEdit() {
        return Comparator.comparing(
                name -> lastToEdit(name).map(newestFirst::indexOf).orElse(Integer.MAX_VALUE));
    }

    /**
     * A sentence for each recent migration that these edits of the live graph undo. Their author may never have seen the
     * live text, so this is a guess from the words. It only decides what is said.
     */
    List<String> undoneBy(List<DefinitionEdit> edits) {
        var sentences = new ArrayList<String>();
        for (PastMigration migration : newestFirst) {
            List<String> names = edits.stream()
                    .filter(edit -> migration
                            .editOf(edit.name())
                            .filter(earlier -> undoes(edit, earlier))
                            .isPresent())
                    .map(DefinitionEdit::name)
                    .toList();
            if (!names.isEmpty() && isRecent(migration)) {
                sentences.add("This undoes the change to %s in %s.".formatted(some(names), migration.inWords()));
            }
        }
        return sentences;
    }

    /** The first migration made the graph, so every drop would undo it. */
    private boolean isRecent(PastMigration migration) {
        return migration.id() > 1 && nowMillis - migration.atMillis() < RECENT.toMillis();
    }

    /** Whether it goes back to the text before, loses a word that the earlier edit brought, or brings back one that it took. */
    private static boolean undoes(DefinitionEdit edit, DefinitionEdit earlier) {
        if (edit.sqlAfter().equals(earlier.sqlBefore())) {
            return true;
        }
        if (earlier.before().isEmpty()) {
            return false;
        }
        Set<String> was = wordsOf(earlier.sqlBefore());
        Set<String> became = wordsOf(earlier.sqlAfter());
        Set<String> is = wordsOf(edit.sqlBefore());
        Set<String> willBe = wordsOf(edit.sqlAfter());
        return became.stream().anyMatch(word -> !was.contains(word) && is.contains(word) && !willBe.contains(word))
                || was.stream().anyMatch(word -> !became.contains(word) && !is.contains(word) && willBe.contains(word));
    }

    private static Set<String> wordsOf(Optional<String> sql) {
        return WORD.matcher(sql.orElse("")).results().map(MatchResult::group).collect(Collectors.toSet());
    }

    static String some(List<String> names) {
        return names.size() <= MOST_NAMES
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MOST_NAMES - 1)) + " and " + (names.size() - MOST_NAMES + 1)
                        + " more";
    }
}
