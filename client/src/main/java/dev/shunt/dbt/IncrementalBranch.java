package dev.shunt.dbt;

import dev.shunt.dbt.Macros.Macro;
import dev.shunt.dbt.Template.Arm;
import dev.shunt.dbt.Template.Block;
import dev.shunt.dbt.Template.Code;
import dev.shunt.dbt.Template.Text;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells from a model's compiled SQL whether {@code {% if is_incremental() %}} was true. A view of that would have only the recent
 * rows. The SQL may show neither, as when the branch only sets a variable.
 */
final class IncrementalBranch {
    private static final Pattern QUESTION = Pattern.compile("\\b(is_incremental|should_full_refresh|FULL_REFRESH)\\b");
    private static final Pattern IF_INCREMENTAL = Pattern.compile(
            "(?!.*\\b(?:or\\b|not ?\\(|else\\b))(?:.+ and )?\\(?is_incremental ?\\( ?\\)\\)?(?: and .+)?");
    private static final Pattern IF_NOT_INCREMENTAL = Pattern.compile("not is_incremental ?\\( ?\\)");
    private static final Pattern CALL = Pattern.compile("(?:\\w+\\.)?(\\w+) ?\\([^|]*\\)");

    private final List<Template> model;
    private final List<Macro> macros;
    private final String compiled;
    private final String ownName;

    IncrementalBranch(String template, List<Macro> macros, String sql, String ownName) {
        this.ownName = ownName;
        this.model = Template.parse(template);
        this.macros = macros;
        this.compiled = Template.onOneLine(sql);
    }

    /** It is if the SQL has each piece of such a branch of the model's own more often than the rest of the model does. */
    boolean isCompiledIn() {
        List<String> all = textsIn(Template.allIn(model));
        return Template.allIn(model)
                .flatMap(piece -> piece instanceof Block block ? block.arms().stream() : Stream.empty())
                .filter(IncrementalBranch::needsIncremental)
                .anyMatch(arm -> isShownBy(textsIn(arm.body().stream()), all));
    }

    /** Whether the SQL shows of each place that asks, in the model or in its macros, that the answer has had no effect. */
    boolean isLeftOut() {
        return isLeftOutOf(model) && macros.stream().allMatch(macro -> isLeftOutOf(macro.body()));
    }

    private boolean isLeftOutOf(List<Template> pieces) {
        return pieces.stream().allMatch(piece -> switch (piece) {
            case Text _ -> true;
            // The settings of a run, such as its hooks, are no part of the SQL.
            case Code tag -> tag.code().startsWith("config(") || !asks(tag);
            case Block(List<Arm> arms) -> isLeftOutOfBlock(arms);
        });
    }

    private boolean isLeftOutOfBlock(List<Arm> arms) {
        Arm first = arms.getFirst();
        if (first.keyword().equals("set") || first.keyword().equals("call")) {
            // What it prints may go to a query, and only the result of that into the SQL.
            return Template.allIn(List.of(new Block(arms))).noneMatch(IncrementalBranch::asks);
        }
        if (IF_NOT_INCREMENTAL.matcher(first.code()).matches()) {
            return isShownBy(textsIn(first.body().stream()), allTexts())
                    || (arms.size() == 2
                            && arms.getLast().keyword().equals("else")
                            && isMissing(arms.getLast().body(), macros));
        }
        return arms.stream()
                .allMatch(arm -> asks(arm.code())
                        ? needsIncremental(arm) && (isMissing(arm.body(), macros) || isFollowedByItsElse(arm, arms))
                        : isLeftOutOf(arm.body()));
    }

    /** In a loop or a macro, a condition that has other parts may be false once, and true another time. */
    private boolean isFollowedByItsElse(Arm arm, List<Arm> arms) {
        return !arm.code().contains(" and ")
                && arms.getLast().keyword().equals("else")
                && isShownBy(textsIn(arms.getLast().body().stream()), allTexts());
    }

    /** Whether the SQL lacks something that these pieces always print. */
    private boolean isMissing(List<Template> pieces, List<Macro> callable) {
        return Template.allIn(pieces).noneMatch(IncrementalBranch::returns)
                && pieces.stream().anyMatch(piece -> switch (piece) {
                    case Text(String sql) -> !compiled.toLowerCase(Locale.ROOT).contains(sql.toLowerCase(Locale.ROOT));
                    case Code(String code, boolean isPrinted) ->
                        isPrinted
                                && (code.equals("this") ? !compiled.contains(ownName) : isCallMissing(code, callable));
                    case Block _ -> false;
                });
    }

    private boolean isCallMissing(String code, List<Macro> callable) {
        Matcher call = CALL.matcher(code);
        List<Macro> called = callable.stream()
                .filter(macro -> call.matches() && macro.name().equals(call.group(1)))
                .toList();
        List<Macro> others =
                callable.stream().filter(macro -> !called.contains(macro)).toList();
        return !called.isEmpty() && called.stream().allMatch(macro -> isMissing(macro.body(), others));
    }

    /** Whether the SQL has each of these texts more often than all the others do. A single word, such as WHERE, could come from anywhere. */
    private boolean isShownBy(List<String> texts, List<String> all) {
        String own = String.join("\n", texts);
        String everything = String.join("\n", all);
        return texts.stream().anyMatch(text -> text.contains(" "))
                && texts.stream().allMatch(text -> count(text, compiled) > count(text, everything) - count(text, own));
    }

    private List<String> allTexts() {
        return textsIn(Stream.concat(Stream.of(model), macros.stream().map(Macro::body))
                .flatMap(Template::allIn));
    }

    private static List<String> textsIn(Stream<Template> pieces) {
        return pieces.flatMap(piece -> piece instanceof Text(String sql) ? Stream.of(sql) : Stream.empty())
                .toList();
    }

    private static boolean needsIncremental(Arm arm) {
        return arm.keyword().endsWith("if")
                && IF_INCREMENTAL.matcher(arm.code()).matches();
    }

    private static boolean returns(Template piece) {
        return piece instanceof Code tag && tag.code().matches("return ?\\(.*");
    }

    private static boolean asks(Template piece) {
        return switch (piece) {
            case Text _ -> false;
            case Code tag -> asks(tag.code());
            case Block(List<Arm> arms) -> arms.stream().anyMatch(arm -> asks(arm.code()));
        };
    }

    private static boolean asks(String code) {
        return QUESTION.matcher(code).find();
    }

    private static long count(String piece, String text) {
        return Pattern.compile(piece, Pattern.LITERAL).matcher(text).results().count();
    }
}
