package dev.shunt.estimate.sample;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.Deflater;

/**
 * The mean bytes of a row in column blocks.
 *
 * @param spilled as a backfill holds and spills them
 * @param saved in a replica's files, which are compressed
 */
public record PackedSize(double spilled, double saved) {
    /** The part of its encoded size that a row takes in a block, at the most, but for its long texts. */
    private static final double PACKING = 0.6;

    private static final int LONG_TEXT = 32;
    private static final int ROWS = 32;
    private static final int MOST_CHARACTERS_TRIED = 1_000;

    /** The files have LZ4, which finds repeats but does not shorten their codes. It leaves about twice what Deflate does. */
    private static final double LZ4_TO_DEFLATE = 2;

    /** A block has each different text once, and whole. */
    public static PackedSize of(Sample sample) {
        List<Sample.Row> rows =
                sample.rows().subList(0, Math.min(ROWS, sample.rows().size()));
        var texts = new LinkedHashSet<String>();
        double all = 0;
        double different = 0;
        for (Sample.Row row : rows) {
            for (Object value : row.values()) {
                if (value instanceof String text && text.length() >= LONG_TEXT) {
                    double bytes = (double) text.getBytes(UTF_8).length / rows.size();
                    all += bytes;
                    different += texts.add(text) ? bytes : 0;
                }
            }
        }
        double rest = PACKING * Math.max(0, sample.rowBytes() - all);
        for (int column = 0; rows.size() == ROWS && column < rows.getFirst().values().length; column++) {
            rest -= gainOfANarrowRange(sample, column);
        }
        rest = rows.isEmpty() ? 0 : Math.max(1, rest);
        return new PackedSize(rest + different, rest + (texts.isEmpty() ? 0 : different * leftByCompression(texts)));
    }

    /** Integers take no more bits than the distance from their least. A few rows would not show that. */
    private static double gainOfANarrowRange(Sample sample, int column) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (Sample.Row row : sample.rows()) {
            if (!(row.values()[column] instanceof Long value)) {
                return 0;
            }
            least = Math.min(least, value);
            most = Math.max(most, value);
        }
        double bytes = (double) (Long.SIZE - Long.numberOfLeadingZeros(most - least)) / Byte.SIZE;
        return Math.max(0, PACKING * sample.valueBytes(column) - bytes);
    }

    private static double leftByCompression(Set<String> texts) {
        var tried = new StringBuilder();
        texts.forEach(text -> tried.append(text, 0, Math.min(text.length(), MOST_CHARACTERS_TRIED)));
        byte[] bytes = tried.toString().getBytes(UTF_8);
        try (var deflater = new Deflater(Deflater.BEST_SPEED, true)) {
            deflater.setInput(bytes);
            deflater.finish();
            return Math.min(1, LZ4_TO_DEFLATE * deflater.deflate(new byte[bytes.length]) / bytes.length);
        }
    }
}
