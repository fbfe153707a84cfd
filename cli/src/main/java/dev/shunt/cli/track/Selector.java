package dev.shunt.cli.track;

import dev.shunt.algebra.SourceFile;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.merge.GrantSelection;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.parse.Comments;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.DefinitionText;
import dev.shunt.sql.text.GraphText;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Picks tables and views by dbt's common selectors. Spaces make a union, and commas an intersection. */
public final class Selector {
    private static final Pattern TERM = Pattern.compile(
            "(?<at>@)?(?<up>\\d{0,6}\\+)?(?:(?<method>[a-z_.]+):)?(?<value>[^+@]+)(?<down>\\+\\d{0,6})?");

    private final GraphInput input;
    private final GraphText folder;
    private final List<DefinitionEdit> edits;
    /** Of the folder's definitions, and of those that it has dropped. */
    private final Map<String, String> paths = new TreeMap<>();

    public Selector(GraphInput input, GraphText folder, List<DefinitionEdit> edits) {
        this.input = input;
        this.folder = folder;
        this.edits = edits;
        edits.forEach(edit -> edit.before().ifPresent(text -> paths.put(edit.name(), text.path())));
        edits.forEach(edit -> edit.after().ifPresent(text -> paths.put(edit.name(), text.path())));
        folder.names()
                .forEach(name -> paths.put(name, folder.get(name).orElseThrow().path()));
    }

    /** With nothing to select, it starts from all. */
    public List<DefinitionEdit> pick(List<String> select, List<String> exclude) {
        var names = new HashSet<>(select.isEmpty() ? paths.keySet() : withGrants(withTotals(union(select))));
        names.removeAll(withGrants(union(exclude)));
        requireWholeExpiry(names);
        return new GrantSelection(folder, edits).of(names);
    }

    /** A table of totals that is edited goes with the table whose rows it adds up. */
    private Set<String> withTotals(Set<String> names) {
        var all = new HashSet<>(names);
        edits.stream()
                .filter(edit -> tablesAddedUpBy(edit).anyMatch(names::contains))
                .forEach(edit -> all.add(edit.name()));
        return all;
    }

    /** Rows expire as soon as their table is live, and what the rest of the folder says of them would come too late. */
    private void requireWholeExpiry(Set<String> names) {
        List<DefinitionEdit> sent =
                edits.stream().filter(edit -> names.contains(edit.name())).toList();
        for (DefinitionEdit left :
                edits.stream().filter(edit -> !names.contains(edit.name())).toList()) {
            boolean isZone = left.name().equals(Definition.TimeZone.NAME);
            Set<String> addedUp = tablesAddedUpBy(left).collect(Collectors.toSet());
            for (DefinitionEdit edit : isZone || !addedUp.isEmpty() ? sent : List.<DefinitionEdit>of()) {
                if (tableIn(edit.after())
                        .anyMatch(table -> isZone
                                ? table.retention().isPresent()
                                        || table.rollup().isPresent()
                                : table.retention().isPresent() && addedUp.contains(edit.name()))) {
                    throw new IllegalArgumentException(
                            "The selection changes %s, and leaves out %s, so rows would expire without it. Nothing was changed. Apply the two together."
                                    .formatted(
                                            edit.name(),
                                            isZone
                                                    ? "the change of the time zone"
                                                    : "the change of its totals " + left.name()));
                }
            }
        }
    }

    private static Stream<String> tablesAddedUpBy(DefinitionEdit edit) {
        return Stream.concat(tableIn(edit.before()), tableIn(edit.after()))
                .flatMap(table -> table.rollup().stream())
                .map(rollup -> rollup.from().text());
    }

    private static Stream<Definition.Table> tableIn(Optional<DefinitionText> text) {
        return text.stream()
                .flatMap(written -> DefinitionParser.parseAll(written.sql()).stream())
                .filter(Definition.Table.class::isInstance)
                .map(Definition.Table.class::cast);
    }

    /** A grant that comes or goes does so with any of its tables and views, and a comment with its own. */
    private Set<String> withGrants(Set<String> names) {
        var all = new HashSet<>(names);
        for (DefinitionEdit edit : edits) {
            if (ownersOf(edit).anyMatch(names::contains)) {
                all.add(edit.name());
            }
        }
        return all;
    }

    private static Stream<String> ownersOf(DefinitionEdit edit) {
        DefinitionText text = edit.after().or(edit::before).orElseThrow();
        List<SourceFile> alone = List.of(new SourceFile(text.path(), text.sql()));
        return Stream.concat(
                WrittenDefinition.allIn(alone).stream()
                        .filter(WrittenDefinition::isGrant)
                        .flatMap(grant -> grant.inputs().stream()),
                Comments.in(alone).statements().stream().flatMap(comment -> switch (comment.subject()) {
                    case Comments.OfRelation(String relation) -> Stream.of(relation);
                    case Comments.OfColumn(String relation, String _) -> Stream.of(relation);
                    case Comments.OfSchema _ -> Stream.<String>empty();
                }));
    }

    private Set<String> union(List<String> selectors) {
        return selectors.stream()
                .flatMap(Pattern.compile("\\s+")::splitAsStream)
                .filter(selector -> !selector.isEmpty())
                .flatMap(selector -> intersection(selector).stream())
                .collect(Collectors.toSet());
    }

    private Set<String> intersection(String selector) {
        var names = new HashSet<>(paths.keySet());
        Arrays.stream(selector.split(",")).map(this::term).forEach(names::retainAll);
        return names;
    }

    private Set<String> term(String text) {
        Matcher term = TERM.matcher(text);
        if (!term.matches()) {
            throw new IllegalArgumentException(
                    "\"" + text + "\" is not a selector. Try name, +name, name+ or path:folder.");
        }
        String method = term.group("method") == null ? "" : term.group("method");
        Set<String> matched = paths.keySet().stream()
                .filter(test(method, term.group("value")))
                .collect(Collectors.toSet());
        if (matched.isEmpty() && !method.equals("state")) {
            throw new IllegalArgumentException(
                    "The selector \"" + text + "\" matches nothing in " + input.folder() + ".");
        }
        if (term.group("at") != null) {
            return reach(reach(matched, this::readersOf, Integer.MAX_VALUE), folder::inputsOf, Integer.MAX_VALUE);
        }
        Set<String> names = reach(matched, folder::inputsOf, depthOf(term.group("up")));
        names.addAll(reach(matched, this::readersOf, depthOf(term.group("down"))));
        return names;
    }

    private Predicate<String> test(String method, String value) {
        Predicate<String> glob = globOf(value);
        return switch (method) {
            case "", "fqn" ->
                value.contains("/") || value.endsWith(".sql")
                        ? test("path", value).or(test("file", value))
                        : glob.or(name -> isInFolderCalled(value, name));
            case "path" -> name -> isBelow(value, paths.get(name));
            case "file" ->
                name -> glob.test(Path.of(paths.get(name)).getFileName().toString());
            case "tag" ->
                name -> input.tags().getOrDefault(name, List.of()).stream().anyMatch(glob);
            // dbt writes source:shop.orders, where Shunt has only the table's name.
            case "source" -> globOf(value.substring(value.indexOf('.') + 1)).and(folder::isTable);
            case "state" -> name -> edits.stream().anyMatch(edit -> edit.name().equals(name) && hasState(value, edit));
            default ->
                throw new IllegalArgumentException(
                        "\"%s:\" is not supported in a selector. There are path, file, tag, source and state."
                                .formatted(method));
        };
    }

    private static boolean hasState(String state, DefinitionEdit edit) {
        return switch (state) {
            case "modified" -> true;
            case "new" -> edit.before().isEmpty();
            default -> throw new IllegalArgumentException("The states are modified and new, and not " + state + ".");
        };
    }

    /** As in dbt's {@code finance}, {@code marts.finance} or {@code marts.finance.*}. */
    private boolean isInFolderCalled(String dotted, String name) {
        String folders = dotted.replaceFirst("\\.\\*$", "").replace('.', '/');
        return ("/" + paths.get(name)).contains("/" + folders + "/");
    }

    /** The place may be given from the graph's folder, or from where the user stands. */
    private boolean isBelow(String place, String path) {
        Predicate<String> matches = globOf(Path.of(place).normalize() + "/*");
        return matches.test(path + "/")
                || matches.test(input.folder().resolve(path).normalize() + "/");
    }

    private static Predicate<String> globOf(String glob) {
        return Pattern.compile(Pattern.quote(glob).replace("*", "\\E.*\\Q").replace("?", "\\E.\\Q"))
                .asMatchPredicate();
    }

    private List<String> readersOf(String name) {
        return folder.names().stream()
                .filter(reader -> folder.inputsOf(reader).contains(name))
                .toList();
    }

    private static int depthOf(String operator) {
        if (operator == null) {
            return 0;
        }
        return operator.equals("+") ? Integer.MAX_VALUE : Integer.parseInt(operator.replace("+", ""));
    }

    private static Set<String> reach(Set<String> start, Function<String, List<String>> neighbours, int depth) {
        var found = new HashSet<>(start);
        List<String> level = List.copyOf(start);
        for (int steps = 0; steps < depth && !level.isEmpty(); steps++) {
            level = level.stream()
                    .flatMap(name -> neighbours.apply(name).stream())
                    .filter(found::add)
                    .toList();
        }
        return found;
    }
}
