package dev.shunt.engine;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.segment.RowOrder;
import dev.shunt.engine.segment.SegmentWriter;
import dev.shunt.engine.segment.WeightedRows;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.*;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.c.ArrowArrayStream;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.*;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.*;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBResultSet;

/**
 * Two stages shaped like those of parcels, on one shard, by the engine's bulk path and by embedded DuckDB. Both begin with
 * packed column blocks and end with them. Ours also reads its blocks from RocksDB, packs and unpacks its shuffle, and stores
 * the result in an epoch; DuckDB is spared those. It prints CPU seconds of the process, less the JIT compiler's.
 */
public class StageProbe {
    /** Values are drawn below {@code range}. A scale of -1 is text, and of 0 a BIGINT. */
    record Column(String name, int scale, long range) {
        String type() { return scale < 0 ? "TEXT" : scale == 0 ? "BIGINT" : "NUMERIC(9," + scale + ")"; }
    }
    record Table(String name, List<Column> columns, List<byte[]> blocks) {}
    interface Work { void run() throws Exception; }

    static final String JOIN = " FROM parcels p JOIN orders o ON o.id = p.order_id";
    static final String LIST_PRICE = "(GREATEST(minimum_charge, base_fee + rate_per_kg * chargeable_kg + rate_per_zone * price_zone)"
            + " + CASE WHEN length_cm > 90 THEN 6.00 ELSE 0.00 END)";
    static final String FREIGHT = "ROUND(" + LIST_PRICE + " * (100 - discount_pct) * 0.01, 2)";
    static final String FUEL = "ROUND(" + LIST_PRICE + " * fuel_pct * 0.01, 2)";
    static final String CHARGES = "SELECT order_id, COUNT(*) AS n, SUM(chargeable_kg) AS kg, SUM(" + FREIGHT + ") AS freight, SUM("
            + FREIGHT + " + " + FUEL + ") AS gross" + JOIN + " GROUP BY order_id";
    static final RootAllocator ARROW = new RootAllocator();
    static final Planner PLANNER = new Planner();
    static Plan plan = new Plan(List.of(), Dataflow.EMPTY, GraphVersion.EMPTY, 1, Map.of());
    static long packedBytes, packedRows, checksum;

    public static void main(String[] arguments) throws Exception {
        int count = Integer.parseInt(arguments[0]), rounds = count > 500_000 ? 4 : 15;
        Table parcels = draw("parcels", count, "id:0:0 order_id:0:" + count / 2 + " service_id:0:12 tariff_id:0:60 packaging_id:0:30"
                + " barcode:-1:999999999999 service_class:-1:3 length_cm:0:120 actual_kg:3:30000 chargeable_kg:1:400 fuel_pct:1:160"
                + " base_fee:2:900 rate_per_kg:2:200 rate_per_zone:2:150 minimum_charge:2:1200 promised_hours:0:96");
        Table orders = draw("orders", count / 2, "id:0:0 shipper_id:0:20000 bill_to_id:0:20000 address_id:0:400000 channel:-1:4"
                + " ordered_at:0:15000000 month_start:0:6 segment:-1:3 discount_pct:1:250 address_type:-1:3 district_id:0:900"
                + " region:-1:8 price_zone:0:5 postcode:-1:9000 is_remote:0:2");
        List<Table> tables = List.of(parcels, orders);
        String all = "p.id, " + tables.stream().flatMap(table -> table.columns.stream().skip(1)).map(Column::name).collect(Collectors.joining(", "));
        ours(tables, all, rounds);
        try (var duck = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:"); var sql = duck.createStatement()) {
            sql.execute("SET threads = 1");
            theirs(duck, "index", tables, "SELECT GREATEST(p.id, district_id) AS k, " + all + JOIN + " ORDER BY k, p.id", rounds);
            theirs(duck, "charges", tables, CHARGES + " ORDER BY order_id", rounds);
        }
        System.exit(0);
    }

    static void ours(List<Table> tables, String all, int rounds) throws Exception {
        Path folder = Files.createTempDirectory("stage");
        try (var storage = new RigStorage.OnDisk(folder, 1, 2000 << 20, 1000 << 20);
                var rig = EngineRig.pooled(1, storage.open(), Executors.newFixedThreadPool(1))) {
            String base = tables.stream().map(table -> table.columns.stream().map(it -> it.name + " " + it.type() + " NOT NULL")
                    .collect(Collectors.joining(", ", "CREATE TABLE " + table.name + " (", ", PRIMARY KEY (id));"))).collect(Collectors.joining())
                    + "CREATE TABLE notes (k BIGINT PRIMARY KEY, note TEXT);";
            apply(rig, storage, base);
            for (Table table : tables) {
                for (List<byte[]> blocks : table.blocks.stream().gather(java.util.stream.Gatherers.windowFixed(50)).toList()) {
                    rig.write(plan.next().dataflow(), blocks.stream().map(PackedColumns::new).flatMap(block -> IntStream.range(0, block.rows())
                            .mapToObj(row -> EngineRig.upsert(plan.next().catalog().tables().get(table.name),
                                    IntStream.range(0, block.width()).mapToObj(column -> block.get(column, row)).toArray()))).toList());
                    storage.checkpoint();
                }
            }
            // The join's own index of parcels is built first, and is not timed. DuckDB's side has no use for one.
            base += "CREATE MATERIALIZED VIEW joined AS SELECT " + all + JOIN + ";";
            System.out.printf("ours, the index that the join reads, cold: %.3f s%n", apply(rig, storage, base));
            var stages = new LinkedHashMap<String, String>();
            stages.put("index", "SELECT j.*, note FROM joined j LEFT JOIN notes ON k = GREATEST(j.id, district_id)");
            stages.put("charges", CHARGES);
            for (var stage : stages.entrySet()) {
                var seconds = new ArrayList<Double>();
                for (int round = 0; round < rounds; round++) {
                    apply(rig, storage, base);
                    seconds.add(apply(rig, storage, base + "CREATE MATERIALIZED VIEW stage AS " + stage.getValue()));
                }
                System.out.printf("ours, %s: %s; backfilled %s%n", stage.getKey(), last(seconds), plan.transition().stores().stream()
                        .filter(store -> store instanceof Store.Derived it && it.inputs().stream().anyMatch(input -> input.fill().isPresent()))
                        .map(store -> store.getClass().getSimpleName() + " of " + ((Store.Derived) store).inputs().getFirst().flow().columns().size() + " columns").toList());
            }
            System.out.println("ours, the sum of gross: " + rig.read(plan.next().catalog().relations().get("stage").flows().getFirst())
                    .stream().map(row -> (BigDecimal) row[4]).reduce(BigDecimal.ZERO, BigDecimal::add));
        } finally {
            new ProcessBuilder("rm", "-rf", folder.toString()).start().waitFor();
        }
    }

    static double apply(EngineRig rig, RigStorage storage, String graph) throws Exception {
        plan = PLANNER.plan(plan.next(), List.of(new SourceFile("graph.sql", graph)), new PlanOptions(false, false, true, Optional.empty()), plan.nextFreeNumber());
        double seconds = time(() -> {
            while (!rig.epoch(plan.transition(), List.of(), new BuildOrder(rig.status(), Integer.MAX_VALUE, 1_000_000, Map.of())).filled()) {
                for (BuildStatus it = rig.status(); it.computing() && !it.wantsEpoch() && it.computed().isEmpty(); it = rig.status()) {
                    rig.finishComputing();
                }
            }
        });
        storage.checkpoint();
        rig.write(plan.next().dataflow(), List.of());
        return seconds;
    }

    static void theirs(DuckDBConnection duck, String stage, List<Table> tables, String query, int rounds) throws Exception {
        List<Double> in = new ArrayList<>(), compute = new ArrayList<>(), out = new ArrayList<>(), streamed = new ArrayList<>();
        try (var sql = duck.createStatement()) {
            for (int round = 0; round < rounds; round++) {
                String suffix = "_" + stage + round;
                in.add(time(() -> {
                    for (Table table : tables) {
                        offer(duck, table, query, table.name + suffix);
                        sql.execute("CREATE OR REPLACE TABLE " + table.name + " AS FROM " + table.name + suffix);
                    }
                }));
                compute.add(time(() -> sql.execute("CREATE OR REPLACE TABLE result AS " + query)));
                out.add(time(() -> pack(duck, "FROM result")));
                streamed.add(time(() -> {
                    for (Table table : tables) {
                        offer(duck, table, query, table.name + suffix + "s");
                    }
                    pack(duck, query.replace("parcels p", "parcels" + suffix + "s p").replace("orders o", "orders" + suffix + "s o"));
                }));
            }
        }
        System.out.printf("DuckDB, %s: in %s, compute %s, out %s; all in one statement %s; %d rows of %d bytes; last column's sum %d%n",
                stage, last(in), last(compute), last(out), last(streamed), packedRows, packedBytes / packedRows, checksum);
    }

    /** Unpacks the columns that the query names into Arrow's vectors, a block at a time. */
    static void offer(DuckDBConnection duck, Table table, String query, String name) {
        int[] wanted = IntStream.range(0, table.columns.size()).filter(column -> query.contains(table.columns.get(column).name)).toArray();
        var reader = new ArrowReader(ARROW) {
            final Iterator<byte[]> blocks = table.blocks.iterator();
            @Override protected Schema readSchema() {
                return new Schema(IntStream.of(wanted).mapToObj(table.columns::get).map(it -> Field.notNullable(it.name,
                        it.scale < 0 ? new ArrowType.Utf8() : it.scale == 0 ? new ArrowType.Int(64, true) : new ArrowType.Decimal(9, it.scale, 128))).toList());
            }
            @Override public boolean loadNextBatch() throws java.io.IOException {
                if (!blocks.hasNext()) return false;
                var block = new PackedColumns(blocks.next());
                int size = block.rows();
                for (int i = 0; i < wanted.length; i++) {
                    Vector from = block.select(wanted[i], Vectors.ascending(size), size);
                    switch (getVectorSchemaRoot().getVector(i)) {
                        case BigIntVector to -> { to.allocateNew(size); long[] values = ((Vector.Longs) from).values(); for (int row = 0; row < size; row++) to.set(row, values[row]); }
                        case DecimalVector to -> { to.allocateNew(size); long[] values = ((Vector.Longs) from).values(); for (int row = 0; row < size; row++) to.set(row, values[row]); }
                        case VarCharVector to -> { to.allocateNew(16L * size, size); for (int row = 0; row < size; row++) to.set(row, ((String) from.get(row)).getBytes(StandardCharsets.UTF_8)); }
                        default -> throw new IllegalStateException();
                    }
                }
                getVectorSchemaRoot().setRowCount(size);
                return true;
            }
            @Override public long bytesRead() { return 0; }
            @Override protected void closeReadSource() {}
        };
        var stream = ArrowArrayStream.allocateNew(ARROW);
        Data.exportArrayStream(ARROW, reader, stream);
        duck.registerArrowStream(name, stream);
    }

    static void pack(DuckDBConnection duck, String query) throws Exception {
        packedBytes = checksum = 0;
        var writer = new SegmentWriter(RowOrder.byKey(1), block -> packedBytes += block.length);
        try (var sql = duck.createStatement();
                var reader = (ArrowReader) ((DuckDBResultSet) sql.executeQuery(query)).arrowExportStream(ARROW, 2048)) {
            while (reader.loadNextBatch()) {
                VectorSchemaRoot batch = reader.getVectorSchemaRoot();
                int size = batch.getRowCount();
                Vector[] columns = batch.getFieldVectors().stream().map(from -> convert(from, size)).toArray(Vector[]::new);
                checksum += Arrays.stream(((Vector.Longs) columns[columns.length - 1]).values()).sum();
                var weights = new long[size];
                Arrays.fill(weights, 1);
                writer.add(new WeightedRows(columns, weights, size));
            }
        }
        packedRows = writer.finish().rows();
    }

    /** It takes no value to be NULL and every decimal to fit a long, which real code would have to check. */
    static Vector convert(FieldVector from, int size) {
        if (from instanceof VarCharVector text) {
            var builder = new VectorBuilder(size);
            for (int row = 0; row < size; row++) builder.add(new String(text.get(row), StandardCharsets.UTF_8));
            return builder.build();
        }
        var values = new long[size];
        long width = ((BaseFixedWidthVector) from).getTypeWidth();
        for (int row = 0; row < size; row++) values[row] = from.getDataBuffer().getLong(row * width);
        return new Vector.Longs(from instanceof DecimalVector it ? LongForm.numeric(it.getScale()) : LongForm.INTEGER, values, null);
    }

    static Table draw(String name, int rows, String recipe) {
        List<Column> columns = Arrays.stream(recipe.split(" ")).map(it -> it.split(":"))
                .map(it -> new Column(it[0], Integer.parseInt(it[1]), Long.parseLong(it[2]))).toList();
        var random = new SplittableRandom(name.length());
        var blocks = new ArrayList<byte[]>();
        for (int first = 0; first < rows; first += Vector.MOST_ROWS) {
            int size = Math.min(Vector.MOST_ROWS, rows - first);
            var vectors = new ArrayList<Vector>();
            for (Column column : columns) {
                var builder = new VectorBuilder(size);
                for (int row = 0; row < size; row++) {
                    long value = column.range == 0 ? first + row : random.nextLong(column.range);
                    builder.add(column.scale < 0 ? "x" + value : column.scale == 0 ? (Object) value : BigDecimal.valueOf(value, column.scale));
                }
                vectors.add(builder.build());
            }
            blocks.add(PackedColumns.pack(vectors, size));
        }
        return new Table(name, columns, blocks);
    }

    /** The median of the last three rounds. */
    static String last(List<Double> seconds) {
        return "%.3f".formatted(seconds.subList(seconds.size() - 3, seconds.size()).stream().sorted().toList().get(1));
    }

    static double time(Work work) throws Exception {
        System.gc();
        Map<String, Long> before = threads();
        work.run();
        return threads().entrySet().stream().mapToLong(it -> it.getValue() - before.getOrDefault(it.getKey(), 0L)).sum() / 1e9;
    }

    static Map<String, Long> threads() {
        var nanos = new HashMap<String, Long>();
        for (String thread : new java.io.File("/proc/self/task").list()) {
            try {
                if (!Files.readString(Path.of("/proc/self/task", thread, "comm")).contains("Compiler")) {
                    nanos.put(thread, Long.parseLong(Files.readString(Path.of("/proc/self/task", thread, "schedstat")).split(" ")[0]));
                }
            } catch (java.io.IOException ended) {
                // Its time is lost; no thread that does the work ends meanwhile.
            }
        }
        return nanos;
    }
}
