package dev.shunt.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.value.Type;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final StoreId STORE = new StoreId(7);
    private static final Expression.Constant PRICE = new Expression.Constant(new BigDecimal("1.50"), Type.NUMERIC);
    private static final Store.Table TABLE =
            new Store.Table(STORE, List.of(0), List.of(PRICE, new Expression.Constant(null, Type.TEXT)));
    private static final Source.Side SIDE = new Source.Side(STORE, Expression.TRUE, List.of(PRICE));
    private static final Flow FLOW = new Flow(
            new Source.Joined(JoinKind.LEFT, 1, SIDE, SIDE, Expression.TRUE),
            Expression.TRUE,
            List.of(new Expression.Column(0, Type.INT)),
            Expression.ONE);

    sealed interface Shape {
        record Dot() implements Shape {}

        record Square(int side, boolean large) implements Shape {
            public boolean isLarge() {
                return !large;
            }

            public int getArea() {
                return side * side;
            }
        }

        enum Special implements Shape {
            NOTHING
        }
    }

    private record Containers(
            Map<ShardId, List<Shape>> lists,
            SortedMap<NodeId, Map<Shape, Optional<Shape>>> nested,
            Set<NodeId> set,
            SortedSet<NodeId> sorted,
            List<Object> values,
            Map<String, Object> named,
            Optional<Long> number,
            UUID id) {}

    @Test
    void keepsADataflowAndACatalog() {
        var dataflow = new Dataflow(List.of(
                TABLE,
                new Store.Ranking(
                        new StoreId(8),
                        1,
                        RankKind.RANK,
                        List.of(new SortKey(PRICE, true, false)),
                        OptionalLong.of(3),
                        List.of(new StoreInput(FLOW, List.of(1, 2), OptionalInt.empty())),
                        Optional.of(STORE))));
        var definition = new TableDefinition(
                "t", List.of(new TableDefinition.ColumnDefinition("a", Type.NUMERIC, true, PRICE)), List.of(0));
        var catalog = new Catalog(
                Map.of("t", new Catalog.Writable(definition, TABLE, List.of(0))),
                Map.of("v", new Catalog.Readable(List.of(new Field("a", Type.INT)), List.of(FLOW), List.of(STORE))));

        assertThat(copy(dataflow, Dataflow.class)).isEqualTo(dataflow);
        assertThat(copy(catalog, Catalog.class)).isEqualTo(catalog);
    }

    @Test
    void readsACaseAsItselfOrAsItsInterfaceAndIgnoresHelpers() {
        var square = new Shape.Square(2, true);
        assertThat(copy(square, Shape.Square.class)).isEqualTo(square);
        for (Shape shape : List.of(square, new Shape.Dot(), Shape.Special.NOTHING)) {
            assertThat(copy(shape, Shape.class)).isEqualTo(shape);
        }
    }

    @Test
    void keepsContainersAndTheirOrder() {
        var lists = new LinkedHashMap<ShardId, List<Shape>>();
        lists.put(new ShardId(9), List.of(new Shape.Dot()));
        lists.put(new ShardId(1), List.of());
        var nodes = List.of(new NodeId(5), new NodeId(2), new NodeId(3));
        var original = new Containers(
                lists,
                new TreeMap<>(Map.of(new NodeId(1), Map.of(new Shape.Dot(), Optional.of(new Shape.Square(1, false))))),
                new LinkedHashSet<>(nodes),
                new TreeSet<>(nodes),
                Arrays.asList(1L, null, new BigDecimal("2.0"), "x"),
                Map.of("a", 1L),
                Optional.of(4L),
                new UUID(1, 2));

        Containers copy = copy(original, Containers.class);

        assertThat(copy).isEqualTo(original);
        assertThat(copy.lists().keySet()).containsExactlyElementsOf(lists.keySet());
        assertThat(copy.set()).containsExactlyElementsOf(nodes);
    }

    @Test
    void keepsArrays() {
        var change = new RowChange(STORE, new byte[] {-1, 0}, new byte[0]);
        assertThat(copy(change, RowChange.class)).usingRecursiveComparison().isEqualTo(change);
        assertThat(copy(new long[] {1, Long.MIN_VALUE}, long[].class)).containsExactly(1, Long.MIN_VALUE);
    }

    @Test
    void compresses() {
        var dataflow = new Dataflow(Collections.nCopies(1_000, TABLE));
        byte[] compressed = Codec.encodeCompressed(dataflow);

        assertThat(compressed.length).isLessThan(Codec.encode(dataflow).length / 10);
        assertThat(Codec.decodeCompressed(compressed, Dataflow.class)).isEqualTo(dataflow);
    }

    @Test
    void refusesBytesOfAnotherType() {
        assertThatThrownBy(() -> copy(FLOW, NodeId.class)).isInstanceOf(UncheckedIOException.class);
    }

    private static <T> T copy(Object value, Class<T> type) {
        return Codec.decode(Codec.encode(value), type);
    }
}
