package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.builtin.Texts;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Utf8Results;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import java.security.MessageDigest;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The functions that keys are made with, as in {@code md5(shop || '-' || id)}, for batches of short texts. */
final class TextKernels {
    private static final Set<Type.Kind> PARSED =
            EnumSet.of(Type.Kind.NUMERIC, Type.Kind.BOOLEAN, Type.Kind.DATE, Type.Kind.TIMESTAMP);

    private TextKernels() {}

    /** Null for any cast but that of an integer to TEXT. */
    static Kernel cast(KernelOperands o) {
        if (!o.kind(0).integral() || !o.call().type().equals(Type.TEXT)) {
            return null;
        }
        return o.unary(0, TextKernels::ofIntegers);
    }

    /** A cast of a text. Null unless it is to a type that has plain forms. */
    static Kernel parse(KernelOperands o) {
        Type type = o.call().type();
        if (!type.kind().integral() && !PARSED.contains(type.kind())) {
            return null;
        }
        Kernel operand = o.get(0);
        return batch -> operand.apply(batch) instanceof Utf8Vector texts ? texts.parsed(type, batch.size()) : null;
    }

    private static Utf8Vector ofIntegers(Longs numbers, int size) {
        if (numbers.form() != LongForm.INTEGER) {
            return null;
        }
        var results = new Utf8Results(size);
        for (int row = 0; row < size; row++) {
            if (numbers.isNull(row)) {
                results.endRowAsNull();
            } else {
                results.append(numbers.values()[row]);
                results.endRow();
            }
        }
        return results.build();
    }

    /** A chain of {@code ||} is written once. */
    static Kernel concatenate(KernelOperands o) {
        List<Kernel> operands = chain(o.call()).map(o.compiler()::compile).toList();
        return batch -> {
            Utf8Vector[] parts = bytesOf(operands, batch);
            if (parts == null) {
                return null;
            }
            var results = new Utf8Results(batch.size());
            for (int row = 0; row < batch.size(); row++) {
                boolean isNull = false;
                for (Utf8Vector part : parts) {
                    isNull |= part.isNull(row);
                    results.append(part, row);
                }
                if (isNull) {
                    results.endRowAsNull();
                } else {
                    results.endRow();
                }
            }
            return results.build();
        };
    }

    private static Stream<Expression> chain(Expression part) {
        return part instanceof Call call && call.function() == Function.CONCATENATE
                ? call.arguments().stream().flatMap(TextKernels::chain)
                : Stream.of(part);
    }

    /** CONCAT or CONCAT_WS, of texts and integers. */
    static Kernel join(KernelOperands o) {
        boolean isSeparated = o.call().function() == Function.CONCAT_WS;
        List<Kernel> operands = o.all();
        return batch -> {
            Utf8Vector[] parts = bytesOf(operands, batch);
            if (parts == null) {
                return null;
            }
            var results = new Utf8Results(batch.size());
            for (int row = 0; row < batch.size(); row++) {
                boolean follows = false;
                for (int at = isSeparated ? 1 : 0; at < parts.length; at++) {
                    if (!parts[at].isNull(row)) {
                        if (follows) {
                            results.append(parts[0], row);
                        }
                        results.append(parts[at], row);
                        follows = isSeparated;
                    }
                }
                if (isSeparated && parts[0].isNull(row)) {
                    results.endRowAsNull();
                } else {
                    results.endRow();
                }
            }
            return results.build();
        };
    }

    static Kernel md5(KernelOperands o) {
        Kernel operand = o.get(0);
        return batch -> {
            if (!(operand.apply(batch) instanceof Utf8Vector texts)) {
                return null;
            }
            MessageDigest digest = Texts.newMd5();
            var results = new Utf8Results(batch.size());
            for (int row = 0; row < batch.size(); row++) {
                if (texts.isNull(row)) {
                    results.endRowAsNull();
                } else if (row > 0 && texts.isEqual(row, texts, row - 1)) {
                    // As the events of a session are.
                    results.repeatRow();
                } else {
                    results.appendDigest(digest, texts, row);
                    results.endRow();
                }
            }
            return results.build();
        };
    }

    /** Null unless all are integers or short texts. */
    private static Utf8Vector[] bytesOf(List<Kernel> operands, Batch batch) {
        var parts = new Utf8Vector[operands.size()];
        for (int at = 0; at < parts.length; at++) {
            Vector values = operands.get(at).apply(batch);
            parts[at] = values instanceof Longs numbers
                    ? ofIntegers(numbers, batch.size())
                    : Utf8Results.bytesOf(values, batch.size());
            if (parts[at] == null) {
                return null;
            }
        }
        return parts;
    }
}
