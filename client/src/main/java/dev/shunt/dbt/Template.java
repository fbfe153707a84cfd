package dev.shunt.dbt;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A piece of a Jinja template, with each run of white space as one space. Nothing is evaluated. */
sealed interface Template {
    /** SQL that is printed as it stands. */
    record Text(String sql) implements Template {}

    /** <code>{{ code }}</code>, or a tag that has no end, such as {@code set a = 1}. */
    record Code(String code, boolean isPrinted) implements Template {}

    /** A tag and all up to its end. An {@code if} has one more arm for each {@code elif} and {@code else}. */
    record Block(List<Arm> arms) implements Template {}

    /** @param code what follows the keyword in its tag, such as the condition */
    record Arm(String keyword, String code, List<Template> body) {}

    static List<Template> parse(String source) {
        return new Parser(source)
                .arms("", "").stream().flatMap(arm -> arm.body().stream()).toList();
    }

    /** These pieces, and all that lie within them. */
    static Stream<Template> allIn(List<Template> pieces) {
        return pieces.stream()
                .flatMap(piece -> piece instanceof Block(List<Arm> arms)
                        ? Stream.concat(Stream.of(piece), arms.stream().flatMap(arm -> allIn(arm.body())))
                        : Stream.of(piece));
    }

    static String onOneLine(String text) {
        return text.replaceAll("\\s+", " ");
    }

    final class Parser {
        private static final Pattern TOKEN = Pattern.compile(
                "\\{#.*?#}|\\{\\{[-+]?(?<printed>.*?)-?}}|\\{%[-+]? ?(?<keyword>\\w+)(?<code>.*?)[-+]?%}|(?<text>.(?:[^{]++|\\{(?![{%#]))*+)",
                Pattern.DOTALL);
        private static final Set<String> WITHOUT_END = Set.of("do", "break", "continue", "import", "from", "include");

        private final Iterator<MatchResult> tokens;

        private Parser(String source) {
            tokens = TOKEN.matcher(onOneLine(source)).results().iterator();
        }

        private List<Arm> arms(String opening, String openingCode) {
            var arms = new ArrayList<>(List.of(new Arm(opening, openingCode, new ArrayList<>())));
            while (tokens.hasNext()) {
                MatchResult token = tokens.next();
                List<Template> body = arms.getLast().body();
                String keyword = token.group("keyword");
                if (token.group("printed") != null) {
                    body.add(new Code(token.group("printed").strip(), true));
                } else if (token.group("text") != null && !token.group().isBlank()) {
                    body.add(new Text(token.group().strip()));
                } else if (keyword != null) {
                    String code = token.group("code").strip();
                    if (keyword.equals("end" + opening)) {
                        break;
                    } else if (keyword.equals("elif") || keyword.equals("else")) {
                        arms.add(new Arm(keyword, code, new ArrayList<>()));
                    } else if (WITHOUT_END.contains(keyword) || (keyword.equals("set") && code.contains("="))) {
                        body.add(new Code(code, false));
                    } else {
                        body.add(new Block(arms(keyword, code)));
                    }
                }
            }
            return arms;
        }
    }
}
