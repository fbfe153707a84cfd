package dev.shunt.sources.kafka;

import dev.shunt.admin.RegistrySpec;
import dev.shunt.sources.avro.AvroReader;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.Unreadable;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;

/** Only reading a datum tells how large it is, so a small tree that was made to find that out is kept for the parse that follows. */
final class AvroDocuments implements Documents {
    private static final int MOST_BYTES_SHOWN = 200_000;

    private final AvroReader reader;
    private byte[] last;
    private Optional<Document> lastIfSmall = Optional.empty();

    AvroDocuments(RegistrySpec registry) {
        this(new AvroReader(registry));
    }

    AvroDocuments(AvroReader reader) {
        this.reader = reader;
    }

    @Override
    public Document parse(byte[] bytes) {
        return ifSmall(bytes)
                .or(() -> read(bytes, LargeTrees.MOST_PARTS))
                .orElseThrow(() -> new Unreadable(LargeTrees.tooMany()));
    }

    @Override
    public boolean isLarge(byte[] bytes) {
        try {
            return bytes != null && ifSmall(bytes).isEmpty();
        } catch (Unreadable _) {
            // Parsing it fails as early.
            return false;
        }
    }

    /** As JSON if it can be read, and otherwise as text or in hexadecimal. */
    @Override
    public String show(byte[] bytes) {
        try {
            return ifSmall(bytes).map(document -> document.payload().toString()).orElseGet(() -> inHex(bytes));
        } catch (Unreadable _) {
            var text = new String(bytes, StandardCharsets.UTF_8);
            return text.chars().anyMatch(letter -> letter < '\t' || letter == '\uFFFD') ? inHex(bytes) : text;
        }
    }

    private static String inHex(byte[] bytes) {
        return "\\x" + HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MOST_BYTES_SHOWN));
    }

    @SuppressWarnings("ReferenceEquality")
    private Optional<Document> ifSmall(byte[] bytes) {
        if (bytes != last) {
            lastIfSmall = read(bytes, LargeTrees.MOST_PARTS_WITHOUT_A_TURN);
            last = bytes;
        }
        return lastIfSmall;
    }

    private Optional<Document> read(byte[] bytes, long mostParts) {
        return reader.read(bytes, mostParts).map(datum -> new Document(datum.schema(), datum.value()));
    }
}
