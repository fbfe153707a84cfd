package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.value.Lists;
import dev.shunt.value.Type.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * All that is known of one {@link Function}: its names, its overloads with the way that each is computed, and what the
 * planner may assume of it. Unless it says otherwise, a function may fail, and gives NULL exactly when an argument is NULL.
 */
public final class FunctionDescriptor {
    /** When a call can fail although its arguments do not. */
    public enum Failure {
        POSSIBLE,
        NEVER,
        /** For every value of the {@link #varying} argument or for none, depending on the others, such as a pattern. */
        BY_OTHER_ARGUMENTS
    }

    interface Implementation {
        Evaluator compile(Operands operands);
    }

    /** Builds a call, or something of the same meaning out of other calls. */
    interface Rewrite {
        Expression apply(Typing typing, List<Expression> arguments);
    }

    /** An overload that is rewritten as it is typed never becomes a call, and needs no implementation. */
    record Overload(Signature signature, Optional<Implementation> implementation, Optional<Rewrite> rewrite) {}

    private final Optional<String> symbol;
    private final boolean named;
    private final List<Overload> overloads = new ArrayList<>();
    private final List<Signature> pending = new ArrayList<>();
    private final List<Implementation> implementations = new ArrayList<>();
    private List<String> aliases = List.of();
    private List<String> otherSymbols = List.of();
    private Optional<Rewrite> specialTyping = Optional.empty();
    private Failure failure = Failure.POSSIBLE;
    private Optional<Integer> varying = Optional.empty();
    private boolean takesNulls;
    private boolean mayGiveNull;
    private boolean logic;
    private boolean grows;
    private Optional<KernelOperands.Factory> kernel = Optional.empty();

    private FunctionDescriptor(Optional<String> symbol, boolean named) {
        this.symbol = symbol;
        this.named = named;
    }

    /** SQL calls it by the name of its constant. */
    static FunctionDescriptor function(String... aliases) {
        return new FunctionDescriptor(Optional.empty(), true).alias(aliases);
    }

    static FunctionDescriptor operator(String symbol, String... otherSymbols) {
        return new FunctionDescriptor(Optional.of(symbol), false).symbols(otherSymbols);
    }

    /** It has syntax of its own, or only the planner uses it. */
    static FunctionDescriptor unnamed() {
        return new FunctionDescriptor(Optional.empty(), false);
    }

    FunctionDescriptor alias(String... names) {
        aliases = List.of(names);
        return this;
    }

    FunctionDescriptor symbols(String... symbols) {
        otherSymbols = List.of(symbols);
        return this;
    }

    /** Adds overloads in the form that {@link Signature#parse} reads. {@link #by} or {@link #as} must follow. */
    FunctionDescriptor takes(String signatures, Kind... eachOf) {
        pending.addAll(Signature.parse(signatures, List.of(eachOf)));
        return this;
    }

    /** How the overloads just added are computed. */
    FunctionDescriptor by(Implementation implementation) {
        implementations.add(implementation);
        return complete(Optional.of(implementation), Optional.empty());
    }

    /** How a call of any overload is computed for a whole batch. Without it, the row evaluator runs for each row. */
    FunctionDescriptor inBatches(KernelOperands.Factory factory) {
        kernel = Optional.of(factory);
        return this;
    }

    Optional<KernelOperands.Factory> kernel() {
        return kernel;
    }

    /** What the overloads just added stand for. */
    FunctionDescriptor as(Rewrite rewrite) {
        return complete(Optional.empty(), Optional.of(rewrite));
    }

    /** For a function whose arguments no list of overloads can describe. */
    FunctionDescriptor typedBy(Rewrite typing) {
        specialTyping = Optional.of(typing);
        return this;
    }

    FunctionDescriptor neverFails() {
        failure = Failure.NEVER;
        return this;
    }

    /**
     * Its result can pass the limit on a value's size. That is a limit of resources, which the planner does not count as a
     * failure, so it stops even lenient evaluation.
     */
    FunctionDescriptor grows() {
        grows = true;
        return this;
    }

    FunctionDescriptor neverFailsFor(int position) {
        failure = Failure.BY_OTHER_ARGUMENTS;
        return hasPatternFor(position);
    }

    /** The other arguments say how this one is read. If they are constants that Shunt cannot use, a definition is refused. */
    FunctionDescriptor hasPatternFor(int position) {
        varying = Optional.of(position);
        return this;
    }

    /** A NULL argument need not make the result NULL. */
    FunctionDescriptor takesNulls() {
        takesNulls = true;
        return this;
    }

    FunctionDescriptor givesNulls() {
        mayGiveNull = true;
        return this;
    }

    /** Its own step throws nothing, not even at a limit of size, so lenient evaluation need not guard it. */
    FunctionDescriptor logic() {
        logic = true;
        return neverFails();
    }

    public Failure failure() {
        return failure;
    }

    public Optional<Integer> varying() {
        return varying;
    }

    /** Whether it can give NULL although no argument is. */
    public boolean mayGiveNull() {
        return mayGiveNull;
    }

    boolean propagatesNull() {
        return !takesNulls;
    }

    public boolean canOutgrowLimit() {
        return grows;
    }

    public boolean isLogic() {
        return logic;
    }

    Optional<String> symbol() {
        return symbol;
    }

    List<String> symbols() {
        return Lists.concatenate(symbol.stream().toList(), otherSymbols);
    }

    List<String> names(String own) {
        return named ? Lists.concatenate(List.of(own), aliases) : aliases;
    }

    List<Overload> overloads() {
        return overloads;
    }

    Optional<Rewrite> specialTyping() {
        return specialTyping;
    }

    /** An argument may be narrower than its parameter, as an INT is than a BIGINT. */
    Implementation implementationOf(Call call) {
        if (implementations.size() == 1) {
            return implementations.getFirst();
        }
        return overloads.stream()
                .filter(overload -> overload.signature().holds(call.arguments()))
                .flatMap(overload -> overload.implementation().stream())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("No overload computes " + call));
    }

    private FunctionDescriptor complete(Optional<Implementation> implementation, Optional<Rewrite> rewrite) {
        pending.forEach(signature -> overloads.add(new Overload(signature, implementation, rewrite)));
        pending.clear();
        return this;
    }
}
