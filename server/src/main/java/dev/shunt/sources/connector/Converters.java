package dev.shunt.sources.connector;

import java.util.Map;

/** What no setting of a connector's converter can mend. */
public final class Converters {
    static final String SETTING = "value.converter";
    static final String APICURIO = "io.apicurio.registry.utils.converter.AvroConverter";

    private Converters() {}

    /** Whether a NULL comes as its column's default. {@code settings} are those that a source's record keeps. */
    public static boolean sendDefaultsForNulls(Map<String, String> settings) {
        return APICURIO.equals(settings.get(SETTING));
    }
}
