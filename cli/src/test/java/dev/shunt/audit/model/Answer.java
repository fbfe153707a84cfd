package dev.shunt.audit.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** A bag of rows, reduced to a count and a 64-bit sum of hashes. A small one also keeps its rows, for people to read. */
public record Answer(int count, long hash, List<String> rows) {
    private static final int SMALL = 8;

    public static Answer of(List<String> rows) {
        return new Answer(
                rows.size(),
                rows.stream().mapToLong(Answer::hash).sum(),
                rows.size() <= SMALL ? rows.stream().sorted().toList() : List.of());
    }

    public static String row(Object... values) {
        return Arrays.stream(values)
                .map(value -> value == null ? "" : value.toString())
                .collect(Collectors.joining("|"));
    }

    private static long hash(String row) {
        long hash = 1;
        for (int i = 0; i < row.length(); i++) {
            hash = (hash + row.charAt(i)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return hash;
    }
}
