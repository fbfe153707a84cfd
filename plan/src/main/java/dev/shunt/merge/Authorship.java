package dev.shunt.merge;

import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Who changed which definition, as far as the cluster remembers. */
public final class Authorship {
    private static final Duration RECENT = Duration.ofDays(14);
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+|[-+*/%<>=!|~^&#@?]+");
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|\"[^\"]*\"|" + WORD.pattern() + "|\\S");
    private static final int MOST_NAMES = 8;
    private static final int TOKENS_IN_A_PHRASE = 4;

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
     * live text, so this is a guess from the words.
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

    /**
     * The latest migration of somebody else's that an edit of the live graph undoes, however old. Those before the author's
     * own last edit of the definition do not count, as the author has seen them.
     */
    Optional<PastMigration> colleaguesUndoneBy(DefinitionEdit edit, String author, Optional<GraphText> folder) {
        return newestFirst.stream()
                .filter(migration -> migration.editOf(edit.name()).isPresent())
                .takeWhile(migration -> !migration.author().equals(author))
                .filter(migration -> edit.after().isEmpty()
                        || undoes(edit, migration.editOf(edit.name()).orElseThrow())
                        || folder.filter(own -> Namesakes.replacesOneCreatedIn(migration, edit, own))
                                .isPresent())
                .findFirst();
    }

    /** The last that took the right away, if that is remembered. */
    Optional<PastMigration> lastToRevoke(Right right) {
        return newestFirst.stream()
                .filter(migration -> Right.before(migration.edits()).contains(right)
                        && !Right.after(migration.edits()).contains(right))
                .findFirst();
    }

    /** Those of the rights, which are not live, that somebody else was the last to take out of a grant. */
    List<Right> revokedByOthers(Set<Right> rights, String author) {
        var open = new HashSet<>(rights);
        var revoked = new ArrayList<Right>();
        for (PastMigration migration : newestFirst) {
            for (Right right : open.isEmpty() ? Set.<Right>of() : Right.before(migration.edits())) {
                if (open.remove(right) && !migration.author().equals(author)) {
                    revoked.add(right);
                }
            }
        }
        return revoked;
    }

    /**
     * The right under its relation's later names. A migration counts as a rename if it edits the relation, takes the right
     * off it, and gives it on one that it creates.
     */
    Set<Right> underLaterNames(Right right) {
        var all = new HashSet<>(Set.of(right));
        for (PastMigration migration : newestFirst.reversed()) {
            List<DefinitionEdit> edits = migration.edits();
            if (all.stream()
                    .anyMatch(known -> migration.editOf(known.target()).isPresent()
                            && Right.before(edits).contains(known)
                            && !Right.after(edits).contains(known))) {
                edits.stream()
                        .filter(edit -> edit.before().isEmpty())
                        .map(edit -> right.on(edit.name()))
                        .filter(Right.after(edits)::contains)
                        .forEach(all::add);
            }
        }
        all.remove(right);
        return all;
    }

    /** The first migration made the graph, so every drop would undo it. */
    private boolean isRecent(PastMigration migration) {
        return migration.id() > 1 && nowMillis - migration.atMillis() < RECENT.toMillis();
    }

    /**
     * Whether it goes back to the text before, loses a word that the earlier edit brought, or brings back one that it took.
     * After {@code n > 1} became {@code n > 2}, {@code n > 2 AND m > 0} does not undo that, and {@code n > 3} does.
     */
    private static boolean undoes(DefinitionEdit edit, DefinitionEdit earlier) {
        if (edit.sqlAfter().equals(earlier.sqlBefore())) {
            return true;
        }
        if (earlier.before().isEmpty()) {
            return false;
        }
        if (bringsBackAPhrase(edit, earlier)) {
            return true;
        }
        List<String> was = wordsOf(earlier.sqlBefore());
        List<String> became = wordsOf(earlier.sqlAfter());
        Map<String, Integer> theirs = gains(was, became);
        if (theirs.isEmpty()) {
            // It only moved words or changed punctuation, as from a - b * c to (a - b) * c, so counting cannot show
            // that it is kept.
            return Collections.indexOfSubList(tokensOf(edit.sqlAfter()), changedPartOf(earlier)) < 0;
        }
        Map<String, Integer> own = gains(wordsOf(edit.sqlBefore()), wordsOf(edit.sqlAfter()));
        Map<String, Integer> beyond = gains(became, wordsOf(edit.sqlAfter()));
        return theirs.entrySet().stream()
                .anyMatch(word -> word.getValue() * own.getOrDefault(word.getKey(), 0) < 0
                        && word.getValue() * beyond.getOrDefault(word.getKey(), 0) < 0);
    }

    /** The new text from its first changed token to its last, with one more at each end. Empty if only the layout has changed. */
    private static List<String> changedPartOf(DefinitionEdit edit) {
        List<String> was = tokensOf(edit.sqlBefore());
        List<String> became = tokensOf(edit.sqlAfter());
        int start = Arrays.mismatch(was.toArray(), became.toArray());
        int end = became.size()
                - Arrays.mismatch(was.reversed().toArray(), became.reversed().toArray());
        return start < 0
                ? List.of()
                : became.subList(
                        Math.max(0, Math.min(start, end) - 1), Math.min(became.size(), Math.max(start, end) + 1));
    }

    /** As {@code WHERE n IS NULL AND m IS NOT NULL} does after {@code n} got its {@code NOT}, though the words add up. */
    private static boolean bringsBackAPhrase(DefinitionEdit edit, DefinitionEdit earlier) {
        Set<List<String>> gone = phrasesOf(earlier.sqlBefore()).collect(Collectors.toCollection(HashSet::new));
        Stream.concat(phrasesOf(earlier.sqlAfter()), phrasesOf(edit.sqlBefore()))
                .forEach(gone::remove);
        Set<List<String>> brought = phrasesOf(earlier.sqlAfter()).collect(Collectors.toCollection(HashSet::new));
        phrasesOf(earlier.sqlBefore()).forEach(brought::remove);
        Set<List<String>> own = phrasesOf(edit.sqlAfter()).collect(Collectors.toSet());
        boolean keepsTheirs = !brought.isEmpty() && own.containsAll(brought);
        return !keepsTheirs && !Collections.disjoint(own, gone);
    }

    private static Stream<List<String>> phrasesOf(Optional<String> sql) {
        return tokensOf(sql).stream().gather(Gatherers.windowSliding(TOKENS_IN_A_PHRASE));
    }

    private static List<String> tokensOf(Optional<String> sql) {
        return TOKEN.matcher(sql.orElse("")).results().map(MatchResult::group).toList();
    }

    /** For each word whose count differs, how many more of it the second text has. */
    private static Map<String, Integer> gains(List<String> from, List<String> to) {
        var gains = new HashMap<String, Integer>();
        from.forEach(word -> gains.merge(word, -1, Integer::sum));
        to.forEach(word -> gains.merge(word, 1, Integer::sum));
        gains.values().removeIf(gain -> gain == 0);
        return gains;
    }

    private static List<String> wordsOf(Optional<String> sql) {
        return WORD.matcher(sql.orElse("")).results().map(MatchResult::group).toList();
    }

    static String some(List<String> names) {
        return names.size() <= MOST_NAMES
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MOST_NAMES - 1)) + " and " + (names.size() - MOST_NAMES + 1)
                        + " more";
    }
}
