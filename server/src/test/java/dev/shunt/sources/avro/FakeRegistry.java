package dev.shunt.sources.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import dev.shunt.admin.Json;
import dev.shunt.admin.RegistrySpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** Gives set answers, for what a real registry would not say. AvroIT has a real one. Texts have ' for ". */
public final class FakeRegistry implements AutoCloseable {
    private record Reply(int status, String body) {}

    final List<String> asked = new CopyOnWriteArrayList<>();
    private final Map<String, Reply> replies = new ConcurrentHashMap<>();
    private final Map<String, Integer> ids = new HashMap<>();
    private final HttpServer server;

    public FakeRegistry() {
        this(plainServer());
    }

    FakeRegistry(HttpServer server) {
        this.server = server;
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getRawPath();
            asked.add(path);
            Reply reply = replies.getOrDefault(
                    path, new Reply(404, "{\"error_code\":%d}".formatted(path.contains("/ids/") ? 40403 : 40401)));
            try (exchange) {
                exchange.getResponseHeaders().add("Location", "/elsewhere");
                exchange.sendResponseHeaders(reply.status, 0);
                exchange.getResponseBody().write(reply.body.getBytes(UTF_8));
            }
        });
        server.start();
    }

    private static HttpServer plainServer() {
        try {
            return HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    RegistrySpec spec(Map<String, Object> settings) {
        var all = new HashMap<>(settings);
        all.putIfAbsent("url", url());
        return Json.read(Json.write(all), RegistrySpec.class);
    }

    void answer(String path, int status, String body) {
        replies.put(path, new Reply(status, body));
    }

    public void serve(String path, String schema) {
        answer(path, 200, Json.write(Map.of("schema", schema.replace('\'', '"'))));
    }

    /** The framing for this schema, and then these bytes. */
    public byte[] frame(String schema, String hex) {
        int id = ids.computeIfAbsent(schema, _ -> ids.size() + 1);
        serve("/schemas/ids/" + id, schema);
        byte[] datum = HexFormat.of().parseHex(hex);
        return ByteBuffer.allocate(5 + datum.length)
                .put((byte) 0)
                .putInt(id)
                .put(datum)
                .array();
    }

    /** Apache Avro's own writer encodes the value, which is in Avro's JSON. */
    public byte[] write(String schema, String value) {
        Schema parsed = new Schema.Parser().parse(schema.replace('\'', '"'));
        var bytes = new ByteArrayOutputStream();
        try {
            Object datum = new GenericDatumReader<>(parsed)
                    .read(null, DecoderFactory.get().jsonDecoder(parsed, value.replace('\'', '"')));
            new GenericDatumWriter<>(parsed).write(datum, EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return frame(schema, HexFormat.of().formatHex(bytes.toByteArray()));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
