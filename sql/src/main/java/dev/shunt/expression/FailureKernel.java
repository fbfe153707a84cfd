package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.builtin.Jsons;
import dev.shunt.value.JsonMembers;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * FAILURE_OF, for batches. A call that fails gives NULL, so a row can have failed only where some call gave NULL for arguments that were not.
 * The view has mostly computed those calls anyway. Only such rows go to the row evaluator, which has the message.
 */
final class FailureKernel {
    /** Sets the flag of each row for which a part of the expression may have failed. */
    private interface Suspicion {
        void mark(Batch batch, boolean[] suspects);
    }

    private FailureKernel() {}

    static Kernel of(KernelOperands o) {
        var suspicions = new LinkedHashMap<Call, Suspicion>();
        if (!collect(o.call().argument(0), true, o.compiler(), suspicions)) {
            return null;
        }
        Kernel exact = o.compiler().byRow(o.call());
        return batch -> {
            var suspects = new boolean[batch.size()];
            suspicions.values().forEach(suspicion -> suspicion.mark(batch, suspects));
            var rows = new int[suspects.length];
            var places = new int[suspects.length];
            int count = 0;
            for (int row = 0; row < suspects.length; row++) {
                if (suspects[row]) {
                    rows[count] = row;
                    places[row] = ++count;
                }
            }
            if (count == 0) {
                return Vectors.nulls(suspects.length);
            }
            Vector[] messages = {Vectors.nulls(1), exact.apply(batch.select(rows, count))};
            return Vectors.concatenate(messages, new int[] {1, count}).select(places, suspects.length);
        };
    }

    /**
     * Returns false if that would take a call that is not cheap, as rows that never reach it must not compute it.
     *
     * @param unguarded whether it lies under no CASE, AND or the like, so that the whole expression computes it for all rows too
     */
    private static boolean collect(
            Expression part, boolean unguarded, Kernel.Compiler compiler, Map<Call, Suspicion> suspicions) {
        if (!(part instanceof Call call) || suspicions.containsKey(call) || !canFail(call)) {
            return true;
        }
        if (Expressions.columns(call).isEmpty()) {
            return false;
        }
        if (call.function() == Function.CASE) {
            Kernel guarded = compiler.compile(inBranches(call));
            suspicions.put(call, (batch, suspects) -> markFailed(guarded.apply(batch), suspects));
            return IntStream.range(unguarded ? 1 : 0, call.arguments().size() / 2)
                    .allMatch(branch -> compiler.isCheap(call.argument(2 * branch)));
        }
        List<Expression> operands = call.arguments();
        if (!failsByItself(call)) {
            suspicions.put(call, (_, _) -> {});
        } else if (call.function() == Function.DIVIDE
                && call.type().kind() == Type.Kind.NUMERIC
                && operands.stream().allMatch(compiler::isCheap)) {
            List<Kernel> both = new KernelOperands(call, compiler).all();
            suspicions.put(
                    call,
                    (batch, suspects) -> markDivisions(
                            both.getFirst().apply(batch), both.getLast().apply(batch), suspects));
        } else if (unguarded && takesAMember(call)) {
            Kernel members = compiler.compile(call);
            Kernel documents = compiler.compile(call.argument(0));
            Object key = ((Expression.Constant) call.argument(1)).value();
            suspicions.put(
                    call,
                    (batch, suspects) -> markOddMembers(members.apply(batch), documents.apply(batch), key, suspects));
        } else if (call.function().propagatesNull() && (unguarded || compiler.isCheap(call))) {
            operands = operandsOf(call, compiler).toList();
            Kernel result = compiler.compile(call);
            // A call that is taken in may fail although another operand is NULL.
            List<Kernel> arguments =
                    operands.equals(call.arguments()) ? new KernelOperands(call, compiler).all() : List.of();
            suspicions.put(call, (batch, suspects) -> markNewNulls(result, arguments, batch, suspects));
        } else {
            return false;
        }
        return operands.stream()
                .allMatch(operand ->
                        collect(operand, unguarded && call.function().propagatesNull(), compiler, suspicions));
    }

    private static boolean canFail(Expression part) {
        return part instanceof Call call
                && call.function() != Function.FAILURE_OF
                && (failsByItself(call) || call.arguments().stream().anyMatch(FailureKernel::canFail));
    }

    /** A function without a kernel always counts. Some that the planner takes as safe fail at a limit of size, or on odd JSON. */
    private static boolean failsByItself(Call call) {
        if (call.type().kind() == Type.Kind.NUMERIC
                && List.of(Function.ADD, Function.SUBTRACT, Function.MULTIPLY).contains(call.function())) {
            return false;
        }
        FunctionDescriptor descriptor = call.function().descriptor();
        return descriptor.failure() != FunctionDescriptor.Failure.NEVER
                || descriptor.canOutgrowLimit()
                || descriptor.kernel().isEmpty();
    }

    /** Numerics that fit longs fail only to be divided by zero. */
    private static void markDivisions(Vector dividends, Vector divisors, boolean[] suspects) {
        Vector.Longs digits = Vectors.longsOf(dividends) == null ? null : Vectors.longsOf(divisors);
        for (int row = 0; row < suspects.length; row++) {
            suspects[row] |= !divisors.isNull(row) && (digits == null || digits.values()[row] == 0);
        }
    }

    private static boolean takesAMember(Call call) {
        return (call.function() == Function.JSON_CHILD || call.function() == Function.JSON_CHILD_TEXT)
                && call.argument(1) instanceof Expression.Constant(String _, Type _);
    }

    /** Most events lack most members, and that is no failure. It takes an escape or great depth in a JSON, and a member that is there in a JSONB. */
    private static void markOddMembers(Vector members, Vector documents, Object key, boolean[] suspects) {
        for (int row = 0; row < suspects.length; row++) {
            if (members.isNull(row) && !documents.isNull(row)) {
                Object document = documents.get(row);
                suspects[row] |= document instanceof String text
                        ? !JsonMembers.canSearch(text)
                        : Jsons.child(document, key) != null;
            }
        }
    }

    /** A kernel may take in calls that have none of their own. If those pass NULL on, their arguments are its operands. */
    private static Stream<Expression> operandsOf(Call call, Kernel.Compiler compiler) {
        return call.arguments().stream()
                .flatMap(argument -> argument instanceof Call inner
                                && inner.function().propagatesNull()
                                && !compiler.isCheap(inner)
                                && !takesAMember(inner)
                        ? operandsOf(inner, compiler)
                        : Stream.of(argument));
    }

    /** Not NULL for a row that fails in a condition, or in the result that it takes. */
    private static Expression inBranches(Call choice) {
        var failures = new ArrayList<Expression>();
        var branches = new ArrayList<Expression>();
        for (int at = 0; at < choice.arguments().size(); at++) {
            var failure = new Call(Function.FAILURE_OF, List.of(choice.argument(at)), Type.TEXT);
            boolean isCondition = at % 2 == 0 && at + 1 < choice.arguments().size();
            branches.add(isCondition ? choice.argument(at) : failure);
            if (isCondition) {
                failures.add(failure);
            }
        }
        failures.add(new Call(Function.CASE, branches, Type.TEXT));
        return new Call(Function.COALESCE, failures, Type.TEXT);
    }

    private static void markFailed(Vector failures, boolean[] suspects) {
        for (int row = 0; row < suspects.length; row++) {
            suspects[row] |= !failures.isNull(row);
        }
    }

    private static void markNewNulls(Kernel call, List<Kernel> arguments, Batch batch, boolean[] suspects) {
        boolean[] nulls = LogicKernels.nullsOf(call.apply(batch), suspects.length);
        if (nulls == null) {
            return;
        }
        boolean[] unexplained = Arrays.copyOf(nulls, suspects.length);
        for (Kernel each : arguments) {
            boolean[] given = LogicKernels.nullsOf(each.apply(batch), suspects.length);
            for (int row = 0; given != null && row < suspects.length; row++) {
                unexplained[row] &= !given[row];
            }
        }
        for (int row = 0; row < suspects.length; row++) {
            suspects[row] |= unexplained[row];
        }
    }
}
