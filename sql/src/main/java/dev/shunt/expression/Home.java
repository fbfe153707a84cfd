package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.KeyHash;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * {@code HOME(key...)} is the least natural number that is hashed to the same shard as the key, which may hold NULLs or be
 * empty. A store that is spread by that number lies beside the key's rows, by ordinary hashing.
 *
 * <p>Plans do not know the number of shards, so a call must be {@linkplain #bind bound} before it is evaluated. It occurs only
 * in the columns of a store's input that scans another store, and its key is then the columns by which that one is spread. So
 * it has one value for all the rows of a shard, and {@link #on} may put that in its place.
 */
public final class Home {
    private static final Expression UNBOUND = new Constant(0L, Type.INT);
    private static final Map<Integer, long[]> BY_SHARD_COUNT = new ConcurrentHashMap<>();

    private Home() {}

    public static Expression of(List<Expression> key) {
        return call(UNBOUND, key);
    }

    /** The home of every key of one shard. */
    public static long ofShard(int shard, int shardCount) {
        return BY_SHARD_COUNT.computeIfAbsent(shardCount, Home::ofAllShards)[shard];
    }

    /** The expression for the rows of any one shard at a time. */
    public static Expression bind(Expression expression, int shardCount) {
        return keyOf(expression)
                .map(key -> call(new Constant((long) shardCount, Type.INT), key))
                .orElse(expression);
    }

    /** The expression for the rows of one shard, in which a home is a constant. */
    public static Expression on(int shard, int shardCount, Expression expression) {
        return keyOf(expression).isPresent() ? new Constant(ofShard(shard, shardCount), Type.INT) : expression;
    }

    /** Empty unless the expression is a home. One is never a part of a larger expression. */
    public static Optional<List<Expression>> keyOf(Expression expression) {
        return expression instanceof Call call && call.function() == Function.HOME
                ? Optional.of(call.arguments().subList(1, call.arguments().size()))
                : Optional.empty();
    }

    /** The arguments are the number of shards, then the key. */
    static Object evaluate(Object[] arguments) {
        int shardCount = Math.toIntExact((Long) arguments[0]);
        if (shardCount == 0) {
            throw new IllegalStateException("HOME was not bound to a number of shards");
        }
        return ofShard(shardOf(Arrays.copyOfRange(arguments, 1, arguments.length), shardCount), shardCount);
    }

    /** A batch's rows are all of one shard, so its first tells the home of all. */
    static Kernel kernel(KernelOperands o) {
        Kernel byRow = o.compiler().byRow(o.call());
        return batch -> batch.size() == 0
                ? null
                : byRow.apply(batch.select(new int[1], 1)).select(new int[batch.size()], batch.size());
    }

    private static Expression call(Expression shardCount, List<Expression> key) {
        return new Call(Function.HOME, Lists.concatenate(List.of(shardCount), key), Type.INT);
    }

    private static long[] ofAllShards(int shardCount) {
        var homes = new long[shardCount];
        Arrays.fill(homes, -1);
        int missing = shardCount;
        for (long candidate = 0; missing > 0; candidate++) {
            int shard = shardOf(new Object[] {candidate}, shardCount);
            if (homes[shard] < 0) {
                homes[shard] = candidate;
                missing--;
            }
        }
        return homes;
    }

    private static int shardOf(Object[] key, int shardCount) {
        byte[] bytes = KeyCodec.encode(key);
        return KeyHash.shardOf(KeyHash.of(bytes, bytes.length), shardCount);
    }
}
