package dev.shunt.value;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A time zone, under any of the names that PostgreSQL knows. The rules are the JDK's. */
public final class Zone {
    public static final Zone UTC = new Zone("UTC", ZoneOffset.UTC.getRules());

    /** As in POSIX, the offset counts westward: UTC+2 is two hours behind. */
    private static final Pattern POSIX =
            Pattern.compile("(?:<[^>]*>|[a-z]*)([+-]?)(\\d{1,2})(?::(\\d\\d?))?(?::(\\d\\d?))?");

    private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d+)?");

    /** Marks a region that has the name of an abbreviation, as CET does. */
    private static final String REGION = ":";

    private static final int SECONDS_PER_HOUR = 3600;

    /** More than any two zones are apart. */
    private static final long DAYS_NEAR = 2;

    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;

    /** Minutes east of Greenwich. An abbreviation never changes with the season. */
    private static final Map<String, Integer> ABBREVIATIONS = Stream.of("""
            utc=0 uct=0 ut=0 gmt=0 z=0 zulu=0 wet=0 bst=60 cet=60 cest=120 met=60 mest=120 eet=120 eest=180 wat=60
            sast=120 eat=180 ist=120 pkt=300 ict=420 hkt=480 pht=480 jst=540 kst=540 awst=480 acst=570 acdt=630
            aest=600 aedt=660 nzst=720 nzdt=780 hst=-600 akst=-540 akdt=-480 pst=-480 pdt=-420 mst=-420 mdt=-360 cst=-360
            cdt=-300 est=-300 edt=-240 ast=-240 adt=-180 nst=-210 ndt=-150 brt=-180""".split("\\s"))
            .map(entry -> entry.split("=", 2))
            .collect(Collectors.toMap(entry -> entry[0], entry -> Integer.valueOf(entry[1])));

    /** PostgreSQL lets these follow their regions' history. */
    private static final Map<String, String> REGIONS_BY_ABBREVIATION =
            Map.of("art", "america/argentina/buenos_aires", "sgt", "asia/singapore");

    private static final Zone MOSCOW_STANDARD = moscowStandard();

    private static final Map<String, Zone> REGIONS_IN_USE = new ConcurrentHashMap<>();

    private final String name;
    private final ZoneRules rules;

    private Zone(String name, ZoneRules rules) {
        this.name = name;
        this.rules = rules;
    }

    /** As after AT TIME ZONE: an abbreviation, a region such as Europe/Paris, or an offset in POSIX's form. */
    public static Zone named(String name) {
        return find(name)
                .orElseThrow(() -> new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized"));
    }

    /** As after SET TIME ZONE, where a region goes before an abbreviation and a bare number is hours eastward. */
    public static Zone ofSetting(String value) {
        if (value.equals(UTC.name)) {
            return UTC;
        }
        return HOURS.matcher(value).matches()
                ? ofOffset((int) Math.rint(Double.parseDouble(value) * SECONDS_PER_HOUR))
                : region(value.toLowerCase(Locale.ROOT)).orElseGet(() -> named(value));
    }

    /** Whether PostgreSQL refuses it as a setting. To Java, IST is India and PST has a summer time. */
    public static boolean isOnlyAnAbbreviation(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        return ABBREVIATIONS.getOrDefault(lower, 0) != 0 && region(lower).isEmpty() && !lower.matches("est|mst|hst");
    }

    /** Seconds east of Greenwich. */
    public static Zone ofOffset(int seconds) {
        try {
            return seconds == 0
                    ? UTC
                    : new Zone(
                            "<" + DateTimeText.offset(seconds) + ">" + DateTimeText.offset(-seconds),
                            ZoneOffset.ofTotalSeconds(seconds).getRules());
        } catch (DateTimeException tooFar) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "time zone displacement out of range");
        }
    }

    /** Like {@link #named}, but empty where that fails. */
    public static Optional<Zone> find(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        if (lower.equals("msk")) {
            return Optional.of(MOSCOW_STANDARD);
        }
        if (REGIONS_BY_ABBREVIATION.containsKey(lower)) {
            return region(REGIONS_BY_ABBREVIATION.get(lower));
        }
        if (ABBREVIATIONS.containsKey(lower)) {
            return Optional.of(ofOffset(60 * ABBREVIATIONS.get(lower)));
        }
        return region(lower.startsWith(REGION) ? lower.substring(1) : lower).or(() -> posix(lower));
    }

    /** The region on whose history a zone of this name depends, if it has one. For other names it is no region's. */
    public static String regionOf(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        return lower.equals("msk")
                ? "europe/moscow"
                : REGIONS_BY_ABBREVIATION.getOrDefault(lower, lower.startsWith(REGION) ? lower.substring(1) : lower);
    }

    /** For each region whose offset has ever changed, a number that changes with its rules. */
    public static Map<String, Long> hashesOfRules() {
        var hashes = new TreeMap<String, Long>();
        Regions.BY_LOWER_CASE.forEach((region, id) -> {
            ZoneRules rules = ZoneId.of(id).getRules();
            if (!rules.isFixedOffset()) {
                long hash = rules.getTransitionRules().toString().hashCode();
                for (ZoneOffsetTransition change : rules.getTransitions()) {
                    hash = hash * HASH_FACTOR + change.toEpochSecond();
                    hash = hash * HASH_FACTOR + change.getOffsetBefore().getTotalSeconds();
                    hash = hash * HASH_FACTOR + change.getOffsetAfter().getTotalSeconds();
                }
                hashes.put(region, hash);
            }
        });
        return Collections.unmodifiableMap(hashes);
    }

    /** {@link #named} gives the same zone for this. */
    public String name() {
        return name;
    }

    public boolean isUtc() {
        return this == UTC;
    }

    /** Whether its offset has never changed. */
    public boolean isFixed() {
        return rules.isFixedOffset();
    }

    /** Seconds east of Greenwich. */
    public int offsetAt(ZonedTimestamp instant) {
        return rules.getOffset(Instant.ofEpochSecond(Math.floorDiv(instant.micros(), Gregorian.MICROS_PER_SECOND)))
                .getTotalSeconds();
    }

    /** The offset in seconds on a day, by any zone's calendar. Empty if the clocks change near it. */
    public OptionalInt offsetAllDay(int day) {
        Instant before = Instant.EPOCH.plus(Duration.ofDays(day - DAYS_NEAR));
        ZoneOffsetTransition next = rules.nextTransition(before);
        return next == null || next.getInstant().isAfter(before.plus(Duration.ofDays(2 * DAYS_NEAR + 1)))
                ? OptionalInt.of(rules.getOffset(before).getTotalSeconds())
                : OptionalInt.empty();
    }

    /** What the clocks here show at that instant. */
    public Timestamp toLocal(ZonedTimestamp instant) {
        return new Timestamp(instant.micros() + offsetAt(instant) * Gregorian.MICROS_PER_SECOND);
    }

    /** A time that the clocks skip or show twice is taken for the later of the two instants that it could mean. */
    public ZonedTimestamp toInstant(Timestamp local) {
        var time = LocalDateTime.ofEpochSecond(
                Math.floorDiv(local.micros(), Gregorian.MICROS_PER_SECOND), 0, ZoneOffset.UTC);
        ZoneOffsetTransition change = rules.getTransition(time);
        ZoneOffset offset = change == null
                ? rules.getOffset(time)
                : change.isGap() ? change.getOffsetBefore() : change.getOffsetAfter();
        return new ZonedTimestamp(local.micros() - offset.getTotalSeconds() * Gregorian.MICROS_PER_SECOND);
    }

    /** The earliest local time that {@link #toInstant} does not put before this instant. It lies before {@link #toLocal} where the clocks change. */
    public Timestamp firstLocalFrom(ZonedTimestamp instant) {
        Timestamp local = toLocal(instant);
        ZonedTimestamp meant = toInstant(local);
        Instant second = Instant.ofEpochSecond(Math.floorDiv(meant.micros(), Gregorian.MICROS_PER_SECOND));
        ZoneOffsetTransition change = rules.previousTransition(second.plusSeconds(1));
        if (meant.micros() > instant.micros()) {
            return new Timestamp(change.getDateTimeAfter().toEpochSecond(ZoneOffset.UTC) * Gregorian.MICROS_PER_SECOND);
        }
        boolean followsAGap = change != null
                && change.isGap()
                && second.isBefore(change.getInstant().plus(change.getDuration()));
        return followsAGap
                ? new Timestamp(local.micros() - change.getDuration().toSeconds() * Gregorian.MICROS_PER_SECOND)
                : local;
    }

    /** The most by which its clocks are set forward or back each year. */
    public Duration seasonalShift() {
        return rules.getTransitionRules().stream()
                .map(rule -> Duration.ofSeconds(Math.abs(rule.getOffsetAfter().getTotalSeconds()
                        - rule.getOffsetBefore().getTotalSeconds())))
                .max(Duration::compareTo)
                .orElse(Duration.ZERO);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Zone zone && name.equals(zone.name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name;
    }

    private static Optional<Zone> region(String lower) {
        return Optional.ofNullable(REGIONS_IN_USE.computeIfAbsent(lower, _ -> {
            String id = Regions.BY_LOWER_CASE.get(lower);
            if (id == null) {
                return null;
            }
            ZoneRules rules = ZoneId.of(id).getRules();
            return rules.equals(UTC.rules) ? UTC : new Zone(ABBREVIATIONS.containsKey(lower) ? REGION + id : id, rules);
        }));
    }

    /** MSK meant four hours ahead from 2011 to 2014, and otherwise three, also in the summers when Moscow's clocks showed more. */
    private static Zone moscowStandard() {
        ZoneOffset three = ZoneOffset.ofHours(3);
        ZoneOffset four = ZoneOffset.ofHours(4);
        List<ZoneOffsetTransition> changes = List.of(
                ZoneOffsetTransition.of(LocalDateTime.of(2011, 3, 27, 2, 0), three, four),
                ZoneOffsetTransition.of(LocalDateTime.of(2014, 10, 26, 2, 0), four, three));
        return new Zone("MSK", ZoneRules.of(three, three, changes, changes, List.of()));
    }

    private static Optional<Zone> posix(String lower) {
        Matcher parts = POSIX.matcher(lower);
        if (!parts.matches()) {
            return Optional.empty();
        }
        int seconds = 0;
        for (int group = 2; group <= parts.groupCount(); group++) {
            seconds = 60 * seconds + (parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group)));
        }
        return Optional.of(ofOffset(parts.group(1).equals("-") ? seconds : -seconds));
    }

    /** A class of its own, so that a client that keeps to UTC never loads the JDK's database. */
    private static final class Regions {
        static final Map<String, String> BY_LOWER_CASE = ZoneId.getAvailableZoneIds().stream()
                .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), id -> id));
    }
}
