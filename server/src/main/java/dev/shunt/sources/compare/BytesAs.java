package dev.shunt.sources.compare;

import java.util.Locale;
import java.util.Map;

/** The text in which a connector sends bytes. */
public enum BytesAs {
    BASE64,
    BASE64_FOR_URLS,
    HEX;

    public static BytesAs under(Map<String, String> connector) {
        return switch (connector
                .getOrDefault("binary.handling.mode", "")
                .strip()
                .toLowerCase(Locale.ROOT)) {
            case "hex" -> HEX;
            case "base64-url-safe" -> BASE64_FOR_URLS;
            default -> BASE64;
        };
    }
}
