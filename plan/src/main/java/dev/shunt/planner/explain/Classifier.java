package dev.shunt.planner.explain;

import dev.shunt.algebra.Field;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableChange.Action;
import dev.shunt.planner.reuse.BuildStep;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Edge;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads a view's class off the work that was planned for it, so that the class cannot say less than is done. */
public final class Classifier {
    /** A view in one version of the graph. */
    public record Definition(ViewDigest digest, List<Field> fields) {}

    /**
     * What the plan does to one view.
     *
     * @param steps the work on the view's account
     * @param lacking the premises for want of which its state is built anew
     * @param losesState whether a store that was kept for the view is freed
     * @param losesStateOutright whether such a store has no fork either
     * @param isReadAlike whether it is computed from the same state in the same way
     * @param readsAsBefore whether it still reads every store that it did
     * @param refreshed whether the user asked that nothing of it be kept
     */
    public record Change(
            String name,
            Optional<Definition> before,
            Definition after,
            List<BuildStep> steps,
            List<String> readsFrom,
            List<String> lacking,
            boolean losesState,
            boolean losesStateOutright,
            boolean isReadAlike,
            boolean readsAsBefore,
            boolean refreshed) {}

    private static final String SAME_MEANING = "it means the same in other words";
    private static final String OTHER_ROWS =
            "its rows are computed on read, from state that needs no work on its account";
    private static final String OTHER_COLUMNS =
            "it has the same rows, and its columns are computed on read from stored values";
    private static final String OTHER_NAMES = "only the names or types of its columns differ";

    private final Change change;

    private Classifier(Change change) {
        this.change = change;
    }

    /** Empty if the view is untouched. */
    public static Optional<TableChange> classify(Change change) {
        var classifier = new Classifier(change);
        boolean untouched = change.steps.isEmpty() && classifier.same(ViewDigest::text) && classifier.meansTheSame();
        return untouched ? Optional.empty() : Optional.of(classifier.line());
    }

    /** Whether the view was proved to keep its rows and columns. Its normal form may differ even so, as after a split. */
    public static boolean provedTheSame(TableChange line) {
        return line.reason().equals(SAME_MEANING);
    }

    /** Whether the line is that of a live view which needs no work. */
    public static boolean onlyRereads(TableChange line) {
        return List.of(SAME_MEANING, OTHER_ROWS, OTHER_COLUMNS, OTHER_NAMES).contains(line.reason());
    }

    private boolean meansTheSame() {
        return (change.isReadAlike || (same(ViewDigest::rows) && same(ViewDigest::columns)))
                && change.before.orElseThrow().fields.equals(change.after.fields);
    }

    private TableChange line() {
        if (change.steps.isEmpty()) {
            return line(ChangeClass.METADATA, whyNoWork(), "");
        }
        String reason = "a second copy is built while the first stays fresh";
        if (change.refreshed) {
            return line(ChangeClass.GREEN, reason, "a full refresh was asked for");
        }
        String unproven = change.lacking.isEmpty()
                ? "a second copy takes less work than a patch"
                : String.join(", and ", change.lacking);
        boolean reindexed = uses(Method.INDEX) && change.losesState && !uses(Method.PATCHED_ROLL_UP);
        boolean replaced = !change.readsAsBefore && (uses(Method.BUILD) || reindexed);
        boolean buildsInPlaceOfLiveState = uses(Method.BUILD) && change.losesStateOutright;
        if (change.before.isPresent() && (buildsInPlaceOfLiveState || (!same(ViewDigest::rows) && replaced))) {
            return line(ChangeClass.GREEN, reason, unproven);
        }
        return line(ChangeClass.BACKFILL, describe(this::reason), describe(this::obstacle));
    }

    private TableChange line(ChangeClass changeClass, String reason, String obstacle) {
        Action action =
                change.before.isEmpty() ? Action.CREATE : same(ViewDigest::text) ? Action.DOWNSTREAM : Action.ALTER;
        return new TableChange(change.name, action, changeClass, reason, obstacle, change.readsFrom);
    }

    private String whyNoWork() {
        if (change.before.isEmpty()) {
            return "it is computed on read, from state that other tables keep";
        }
        if (meansTheSame()) {
            return SAME_MEANING;
        }
        if (!same(ViewDigest::rows)) {
            return OTHER_ROWS;
        }
        if (!same(ViewDigest::columns)) {
            return OTHER_COLUMNS;
        }
        return OTHER_NAMES;
    }

    private String reason(Method method) {
        return switch (method) {
            case PATCH ->
                scans(method)
                        ? "a fork of its state takes the rows that differ"
                        : "a fork of its state takes the changes that the forks above it make";
            case SET_ASIDE -> "the rows by which a side of its join differs are indexed until the swap";
            case RECOMPUTE ->
                "it is computed again into a fork, and only the rows that differ are written and passed on";
            case EXTEND -> "its groups stay and gain hidden aggregates";
            case ROLL_UP -> "it is rolled up from finer groups of the same rows";
            case PATCHED_ROLL_UP -> "it is rolled up from finer groups, and takes the rows that differ";
            case ADD_COLUMNS -> "its stored rows stay, and only the new columns are written";
            case WIDEN -> "its rows stay, and are indexed again with other columns";
            case INDEX -> "a hidden index is added for its join";
            case COPY -> "what it looks up is copied to the shards of its rows";
            case KEEP_COPY -> "what it has looked up stays";
            case CHECK, RECHECK -> "its rows are tested before the swap";
            case BUILD -> "its new state is hidden until it is filled";
        };
    }

    private String obstacle(Method method) {
        return switch (method) {
            case PATCH, RECOMPUTE -> "rows that it has stored change";
            case SET_ASIDE -> "no state holds just those rows";
            case EXTEND -> "an aggregate cannot be computed from those stored";
            case ROLL_UP, PATCHED_ROLL_UP -> "no state holds its aggregates at this grain";
            case ADD_COLUMNS, WIDEN, KEEP_COPY -> "a column is missing from the index that it reads";
            case INDEX -> "no state is keyed for its join";
            case COPY -> "no copy has all that it looks up";
            case CHECK, RECHECK -> "an expression could fail on a row that is already there";
            case BUILD -> "no state holds its rows";
        };
    }

    private String describe(Function<Method, String> text) {
        return change.steps.stream()
                .map(BuildStep::method)
                .sorted()
                .map(text)
                .distinct()
                .collect(Collectors.joining("; "));
    }

    private boolean uses(Method method) {
        return change.steps.stream().anyMatch(step -> step.method() == method);
    }

    private boolean scans(Method method) {
        return change.steps.stream()
                .anyMatch(step ->
                        step.method() == method && step.during().stream().anyMatch(Edge::fill));
    }

    private boolean same(Function<ViewDigest, Object> aspect) {
        return change.before
                .filter(before -> aspect.apply(before.digest).equals(aspect.apply(change.after.digest)))
                .isPresent();
    }
}
