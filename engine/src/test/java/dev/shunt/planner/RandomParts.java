package dev.shunt.planner;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Fills the places of a query, written as {@code {name}}, each with one of its choices. A choice may have places too. */
final class RandomParts {
    private final Random random;
    private final Map<String, List<String>> choices;
    private final Map<String, String> chosen = new TreeMap<>();

    RandomParts(int seed, Map<String, List<String>> choices) {
        random = new Random(new Random(seed).nextLong());
        this.choices = choices;
        new TreeMap<>(choices).keySet().forEach(this::draw);
    }

    <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    void draw(String place) {
        chosen.put(place, pick(choices.get(place)));
    }

    String filled(String query) {
        String text = query;
        while (text.contains("{")) {
            for (Map.Entry<String, String> part : chosen.entrySet()) {
                text = text.replace("{" + part.getKey() + "}", part.getValue());
            }
        }
        return text;
    }
}
