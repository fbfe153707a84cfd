package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Typing;
import dev.shunt.expression.logic.Facts;
import dev.shunt.sql.decorrelate.Carrying;
import dev.shunt.sql.decorrelate.RelationBuilder;
import dev.shunt.sql.decorrelate.StandIns;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** What all parts of one statement or definition share while it is bound. */
public final class Binding {
    /** What a client's statement has, and a definition must not depend on. */
    public record Execution(Instant now, Optional<List<Object>> values) {}

    private final Schema schema;
    private final Typing typing;
    private final Parameters parameters;
    private final Optional<Execution> execution;
    private final Expansion expansion = new Expansion();
    private int outerReferences;
    private boolean usedExecution;
    private Optional<String> view = Optional.empty();
    private Optional<SourceError> needlessFailure = Optional.empty();
    private Subqueries subqueries = Subqueries.GUARDED;
    private Carrying carrying = new Carrying();

    private Binding(Schema schema, Typing typing, Parameters parameters, Optional<Execution> execution) {
        this.schema = schema;
        this.typing = typing;
        this.parameters = parameters;
        this.execution = execution;
    }

    public static Binding ofDefinition(Schema schema, Zone zone) {
        return new Binding(schema, new Typing(zone), new Parameters(List.of()), Optional.empty());
    }

    public static Binding ofStatement(Schema schema, Typing typing, List<Type> parameterTypes, Execution execution) {
        return new Binding(schema, typing, new Parameters(parameterTypes), Optional.of(execution));
    }

    public Schema schema() {
        return schema;
    }

    public Typing typing() {
        return typing;
    }

    public Parameters parameters() {
        return parameters;
    }

    /** Whether the result holds for one execution only. */
    public boolean usedExecution() {
        return usedExecution;
    }

    /** From here on the clock may be used, as it may not in a table's definition. */
    public void enterView(String name) {
        view = Optional.of(name);
    }

    public Binding with(Subqueries way) {
        subqueries = way;
        return this;
    }

    public Binding carrying(Carrying failures) {
        carrying = failures;
        return this;
    }

    public Carrying carrying() {
        return carrying;
    }

    Subqueries subqueries() {
        return subqueries;
    }

    RelationBuilder buildOn(Relation start) {
        boolean guarded = subqueries == Subqueries.GUARDED;
        // A query stores nothing.
        return new RelationBuilder(
                start,
                guarded,
                subqueries == Subqueries.KEEPING_WITNESSES,
                carrying,
                guarded && isDefinition()
                        ? Optional.of(new StandIns(schema, this::newOuterReference))
                        : Optional.empty());
    }

    Expression time(int offset, String function) {
        if (view.isPresent()) {
            return dev.shunt.expression.Clock.readBy(view.get());
        }
        refuseInDefinition(offset, function + "()");
        return dev.shunt.expression.Clock.constant(execution().now());
    }

    Expansion expansion() {
        return expansion;
    }

    boolean isDefinition() {
        return execution.isEmpty();
    }

    Execution execution() {
        usedExecution = true;
        return execution.orElseThrow();
    }

    /** In a definition, refuses something whose result does not follow from the data alone. */
    void refuseInDefinition(int offset, String feature) {
        if (isDefinition()) {
            throw new SourceError(
                    offset,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    feature + " is not deterministic, so a definition cannot use it");
        }
    }

    /** The first subquery that could fail although nothing uses it, where PostgreSQL never computes it. */
    public Optional<SourceError> needlessFailure() {
        return needlessFailure;
    }

    void noteNeedlessFailure(int offset, String place) {
        String message = "a subquery that can fail, as by a cast or a division, is not supported " + place
                + ": it would fail the view although no row uses it."
                + " Guard what can fail with a CASE, or compute the subquery in a view of its own";
        needlessFailure =
                needlessFailure.or(() -> Optional.of(new SourceError(offset, SqlState.FEATURE_NOT_SUPPORTED, message)));
    }

    Parameter newOuterReference(Type type) {
        return new Parameter(- ++outerReferences, type);
    }

    static boolean isOuterReference(Expression expression) {
        return expression instanceof Parameter parameter && parameter.index() < 0;
    }

    /** Runs a step of typing, so that its errors have a place and parameters learn from it. */
    public Expression typed(int offset, Supplier<Expression> step) {
        Expression result = SourceError.at(offset, () -> {
            Expression typed = step.get();
            if (isDefinition()) {
                // Otherwise the view would be accepted, and fail from its first row on.
                Facts.checkPattern(typed);
            }
            return typed;
        });
        parameters.observe(result);
        return result;
    }

    /** A literal or parameter that nothing gave a type is text. */
    public Expression settled(int offset, Expression value) {
        return value.type().equals(Type.UNKNOWN) ? converted(offset, value, Type.TEXT) : value;
    }

    Expression converted(int offset, Expression value, Type type) {
        return value.type().equals(type) ? value : typed(offset, () -> typing.cast(value, type));
    }
}
