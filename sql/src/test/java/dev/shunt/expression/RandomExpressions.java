package dev.shunt.expression;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Seeded SQL expressions over {@link SampleTable}, from {@code grammar.txt}. */
public final class RandomExpressions {
    /** Pass {@code -Dexpressions.seed} to explore further. */
    public static final long SEED = Long.getLong("expressions.seed", 1);

    private static final Pattern HOLE = Pattern.compile("\\$([a-z]+)");

    private final Map<String, List<String>> alternatives = new HashMap<>();
    private final Random random = new Random(SEED);

    public RandomExpressions() {
        for (String line : lines("grammar.txt")) {
            String[] rule = line.split(": ", 2);
            alternatives.computeIfAbsent(rule[0], _ -> new ArrayList<>()).addAll(List.of(rule[1].split(" ; ")));
        }
    }

    public List<String> take(int count, String sort, int deepest) {
        return Stream.generate(() -> expand(sort, 1 + random.nextInt(deepest)))
                .distinct()
                .limit(count)
                .toList();
    }

    static List<String> lines(String resource) {
        try (InputStream in = RandomExpressions.class.getResourceAsStream("/expressions/" + resource)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** A hole that stands alone only names another sort, so it costs no depth, and is all that the last level may use. */
    private String expand(String sort, int depth) {
        List<String> all = alternatives.get(sort);
        List<String> shallow = all.stream()
                .filter(template -> isAlias(template) || !HOLE.matcher(template).find())
                .toList();
        List<String> choices = depth > 0 ? all : shallow;
        String template = choices.get(random.nextInt(choices.size()));
        int below = isAlias(template) ? Math.max(depth, template.equals("$atom") ? 1 : 0) : depth - 1;
        return HOLE.matcher(template).replaceAll(hole -> Matcher.quoteReplacement(expand(hole.group(1), below)));
    }

    private static boolean isAlias(String template) {
        return HOLE.matcher(template).matches();
    }
}
