package dev.shunt.sources.compare;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A row of either side, as it is compared.
 *
 * @param keyRow as wide as the table, with only the key filled in
 * @param digest of the compared columns. No row here has that of an unreadable one
 * @param columns a digest of each, if it was looked up by its key and is readable
 */
record Row(
        ByteBuffer key,
        List<Object> keyRow,
        ByteBuffer digest,
        Optional<String> whyUnreadable,
        Map<Integer, ByteBuffer> columns) {}
