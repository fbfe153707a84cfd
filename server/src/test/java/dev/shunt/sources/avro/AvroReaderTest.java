package dev.shunt.sources.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Unreadable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroReaderTest {
    private static final int MOST_PARTS = 10_000;
    private static final String LIST = "{'type':'record','name':'L','fields':[{'name':'next','type':['null','L']}]}";

    private final FakeRegistry registry = new FakeRegistry();
    private final AvroReader reader = new AvroReader(registry.spec(Map.of()));

    @AfterEach
    void stop() {
        registry.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'string'                                      | feffffff0f   | ends too soon
            'bytes'                                       | 01           | ends too soon
            {'type':'fixed','name':'F','size':2000000000} | 00           | ends too soon
            {'type':'array','items':'int'}                | 7e00         | ends too soon
            'string'                                      | 02ff         | not UTF-8
            'int'                                         | 0000         | left over
            'int'                                         | ffffffffffff | does not fit
            'boolean'                                     | 02           | choice 2
            ['null','int']                                | 01           | choice -1
            {'type':'enum','name':'E','symbols':['A']}    | 02           | choice 1
            {'type':'bytes','logicalType':'decimal'}      | 00           | decimal of 0 bytes
            {'type':'record','name':'R','fields':[{'name':'r','type':'R'}]} | `` | nested over
            {'type':'nothing'}                            | 00           | is not valid
            """)
    void badBytesAreUnreadable(String schema, String hex, String why) {
        assertThatThrownBy(() -> read(registry.frame(schema, hex)))
                .isInstanceOf(Unreadable.class)
                .hasMessageContaining(why);
    }

    @Test
    void aFewBytesCannotMakeALargeTree() {
        String doubling = "{'type':'record','name':'R0','fields':[]}";
        for (int level = 1; level < 60; level++) {
            doubling = "{'type':'record','name':'R%d','fields':[{'name':'a','type':%s},{'name':'b','type':'R%d'}]}"
                    .formatted(level, doubling, level - 1);
        }
        String longSymbols =
                "{'type':'array','items':{'type':'enum','name':'E','symbols':['%s']}}".formatted("A".repeat(100_000));
        assertThat(List.of(
                        registry.frame("{'type':'array','items':'null'}", "feffffffffffffff7f00"),
                        registry.frame(doubling, ""),
                        registry.frame(longSymbols, "14" + "00".repeat(11))))
                .allSatisfy(bytes -> assertThat(reader.read(bytes, MOST_PARTS)).isEmpty());
    }

    @Test
    void damagedRecordsAreReadOrUnreadable() {
        byte[] good = registry.write(
                """
                {'type':'record','name':'R','fields':[{'name':'m','type':{'type':'map','values':['null','string','R']}},
                {'name':'d','type':{'type':'bytes','logicalType':'big-decimal'}},
                {'name':'t','type':{'type':'array','items':['null',{'type':'long','logicalType':'timestamp-millis'},
                {'type':'int','logicalType':'date'}]}},{'name':'u','type':{'type':'long','logicalType':'time-micros'}}]}""",
                "{'m':{'a':{'string':'b'},'c':null},'d':'\\u0002a\\u0002','t':[{'long':-999999999999999999},{'int':-2000000000}],'u':999999999999999999}");
        long seed = new Random().nextLong();
        var random = new Random(seed);
        int readable = 0;
        for (int round = 0; round < 50_000; round++) {
            byte[] bytes = Arrays.copyOf(good, good.length + random.nextInt(3) - 1);
            for (int flips = random.nextInt(3); flips > 0; flips--) {
                bytes[random.nextInt(5, bytes.length)] = (byte) random.nextInt();
            }
            try {
                readable += reader.read(bytes, MOST_PARTS).stream()
                        .map(datum -> datum.value().toString())
                        .toList()
                        .size();
            } catch (Unreadable _) {
                // As it should be.
            } catch (RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(readable).isBetween(1_000, 40_000);
    }

    @Test
    void blocksWithSizesAndRecursiveRecordsAreRead() {
        assertThat(read(registry.frame("{'type':'array','items':'int'}", "0304020402" + "0600")))
                .isEqualTo("[1,2,3]");
        assertThat(read(registry.frame(LIST, "0200"))).isEqualTo("{\"next\":{\"next\":null}}");
    }

    @Test
    void eachSchemaIsFetchedOnceAndAgainByALaterRun() {
        List<byte[]> records = List.of(registry.frame("'int'", "02"), registry.frame("'long'", "04"));
        for (int at = 0; at < 10; at++) {
            assertThat(read(records.get(at % 2))).isEqualTo(Integer.toString(1 + at % 2));
        }
        assertThat(registry.asked).hasSize(2);
        registry.serve("/schemas/ids/1", LIST);
        assertThatThrownBy(() -> new AvroReader(registry.spec(Map.of())).read(records.getFirst(), MOST_PARTS))
                .hasMessageContaining("ends too soon");
    }

    @Test
    void referencesAreFollowedOnce() {
        byte[] record = registry.frame("'int'", "0000");
        var reference = Map.of("name", "L", "subject", "a/b c", "version", 3);
        registry.answer(
                "/schemas/ids/1",
                200,
                Json.write(Map.of(
                        "schema",
                        "{'type':'record','name':'R','fields':[{'name':'a','type':'L'},{'name':'b','type':'L'}]}"
                                .replace('\'', '"'),
                        "references",
                        List.of(reference, reference))));
        assertHalts(reader, record, State.RETRYING, "lacks /subjects/a%2Fb%20c/versions/3");
        registry.serve("/subjects/a%2Fb%20c/versions/3", LIST);
        assertThat(read(record)).isEqualTo("{\"a\":{\"next\":null},\"b\":{\"next\":null}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            500 | sesame             | status 500
            429 | sesame             | status 429
            302 | sesame             | status 302
            401 | sesame             | needs a login
            404 | {"error_code":404} | see to its url
            200 | <html>sesame       | see to its url
            200 | {"schema":7}       | see to its url
            """)
    void noTroubleOfTheRegistryCountsAgainstARecord(int status, String body, String why) {
        byte[] record = registry.frame("'int'", "02");
        var lenient = new AvroReader(registry.spec(Map.of("reject_unknown_schemas", true)));
        registry.answer("/schemas/ids/1", status, body);
        assertHalts(lenient, record, State.RETRYING, why);
        assertThat(registry.asked).containsExactly("/schemas/ids/1");
        registry.serve("/schemas/ids/1", "'int'");
        assertThat(lenient.read(record, MOST_PARTS)).isPresent();
    }

    @Test
    void aRunBeginsOnlyIfTheRegistryAnswers() {
        var asked = new SchemaRegistry(registry.spec(Map.of()));
        asked.requireServing();
        registry.answer("/schemas/ids/1", 403, "");
        asked.requireServing();
        for (int status : List.of(401, 404, 503)) {
            registry.answer("/schemas/ids/1", status, "");
            assertThatThrownBy(asked::requireServing).isInstanceOf(Halt.class);
        }
    }

    @Test
    void anEndlessAnswerOrALostPasswordIsRetried() {
        byte[] record = registry.frame("'int'", "02");
        assertHalts(
                new AvroReader(registry.spec(Map.of("user", "u", "password_env", "SHUNT_NO_SUCH_VARIABLE"))),
                record,
                State.RETRYING,
                "no variable SHUNT_NO_SUCH_VARIABLE");
        registry.answer("/schemas/ids/1", 200, " ".repeat(RegistryApi.MOST_BYTES + 1));
        assertHalts(reader, record, State.RETRYING, "cannot be reached");
    }

    @Test
    void anUnknownSchemaIsUnreadableOnlyIfTheDeclarationSaysSo() {
        byte[] record = {0, 0, 0, 0, 9, 0};
        assertHalts(reader, record, State.STOPPED, "has no schema 9");
        assertThatThrownBy(() ->
                        new AvroReader(registry.spec(Map.of("reject_unknown_schemas", true))).read(record, MOST_PARTS))
                .isInstanceOf(Unreadable.class);
        registry.answer("/schemas/ids/9", 200, "{\"schemaType\":\"JSON\",\"schema\":\"{}\"}");
        assertThatThrownBy(() -> read(record)).isInstanceOf(Unreadable.class).hasMessageContaining("type JSON");
    }

    @Test
    void aPrivateAuthorityIsTrustedOnlyIfItIsNamed(@TempDir Path folder) throws Exception {
        char[] password = "sesame".toCharArray();
        Path keys = folder.resolve("keys.p12");
        new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-alias",
                        "a",
                        "-dname",
                        "CN=registry",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-storepass",
                        "sesame",
                        "-keystore",
                        keys.toString())
                .start()
                .waitFor();
        KeyStore store = KeyStore.getInstance(keys.toFile(), password);
        var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(store, password);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(managers.getKeyManagers(), null, null);
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        Path authority = Files.writeString(
                folder.resolve("ca.pem"),
                "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                        .formatted(Base64.getMimeEncoder()
                                .encodeToString(store.getCertificate("a").getEncoded())));
        try (var secure = new FakeRegistry(server)) {
            String url = secure.url().replace("http:", "https:");
            byte[] record = secure.frame("'int'", "02");
            assertHalts(new AvroReader(secure.spec(Map.of("url", url))), record, State.RETRYING, "SSLHandshake");
            assertThat(new AvroReader(secure.spec(Map.of("url", url, "ssl_root_cert", authority.toString())))
                            .read(record, MOST_PARTS))
                    .isPresent();
        }
    }

    private String read(byte[] bytes) {
        return reader.read(bytes, MOST_PARTS).orElseThrow().value().toString();
    }

    private static void assertHalts(AvroReader reader, byte[] record, State state, String why) {
        assertThatThrownBy(() -> reader.read(record, MOST_PARTS))
                .isInstanceOfSatisfying(
                        Halt.class, halt -> assertThat(halt.state()).isEqualTo(state))
                .hasMessageContaining(why)
                .hasMessageNotContaining("sesame");
    }
}
