package dev.shunt.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.storage.StateReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What a shard should hold. Keys and values are in hexadecimal, which sorts as unsigned bytes do. */
final class Model {
    private static final HexFormat HEX = HexFormat.of();

    private final NavigableMap<Integer, NavigableMap<String, String>> spaces = new TreeMap<>();

    Model copy() {
        Model copy = new Model();
        spaces.forEach((space, entries) -> copy.spaces.put(space, new TreeMap<>(entries)));
        return copy;
    }

    Set<Integer> spaces() {
        return spaces.keySet();
    }

    void create(int space) {
        spaces.put(space, new TreeMap<>());
    }

    void fork(int space, int origin) {
        spaces.put(space, new TreeMap<>(spaces.get(origin)));
    }

    void drop(int space) {
        spaces.remove(space);
    }

    void put(int space, byte[] key, byte[] value) {
        spaces.get(space).put(hex(key), hex(value));
    }

    void delete(int space, byte[] key) {
        spaces.get(space).remove(hex(key));
    }

    void checkGet(StateReader reader, int space, byte[] key) {
        assertThat(hex(reader.get(space, key))).isEqualTo(spaces.get(space).get(hex(key)));
    }

    void checkGetAll(StateReader reader, int space, List<byte[]> keys) {
        byte[][] values = reader.getAll(space, keys);
        assertThat(values.length).isEqualTo(keys.size());
        for (int i = 0; i < values.length; i++) {
            assertThat(hex(values[i])).isEqualTo(spaces.get(space).get(hex(keys.get(i))));
        }
    }

    void checkScan(StateReader reader, int space, byte[] prefix, byte[] from, int limit) {
        String start = hex(prefix);
        List<Map.Entry<String, String>> expected = spaces.get(space).tailMap(hex(from), true).entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(start))
                .limit(limit)
                .toList();
        List<Map.Entry<String, String>> found = new ArrayList<>();
        try (StateReader.Entries entries = reader.scan(space, prefix, from)) {
            while (found.size() < limit && entries.next()) {
                found.add(Map.entry(hex(entries.key()), hex(entries.value())));
            }
        }
        assertThat(found).isEqualTo(expected);
    }

    void checkAll(StateReader reader) {
        for (int space : spaces()) {
            checkScan(reader, space, new byte[0], new byte[0], Integer.MAX_VALUE);
        }
    }

    private static String hex(byte[] bytes) {
        return bytes == null ? null : HEX.formatHex(bytes);
    }
}
