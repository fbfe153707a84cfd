package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;
import static dev.shunt.expression.FunctionDescriptor.operator;
import static dev.shunt.expression.FunctionDescriptor.unnamed;

import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.builtin.Casts;
import dev.shunt.expression.builtin.DateTimes;
import dev.shunt.expression.builtin.Doubles;
import dev.shunt.expression.builtin.Instants;
import dev.shunt.expression.builtin.Integers;
import dev.shunt.expression.builtin.Intervals;
import dev.shunt.expression.builtin.Jsons;
import dev.shunt.expression.builtin.LikePattern;
import dev.shunt.expression.builtin.NumberPattern;
import dev.shunt.expression.builtin.RegularExpression;
import dev.shunt.expression.builtin.Series;
import dev.shunt.expression.builtin.SimilarPattern;
import dev.shunt.expression.builtin.SqlArrays;
import dev.shunt.expression.builtin.Texts;
import dev.shunt.expression.builtin.Transcendentals;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Interval;
import dev.shunt.value.Numerics;
import dev.shunt.value.Quoting;
import dev.shunt.value.Since;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Locale;

/**
 * Every operator and scalar function, each with its {@link FunctionDescriptor}. Overloads share a constant and differ in
 * their arguments' types. A descriptor of more than a few lines is in the class of its family.
 */
@SuppressWarnings("ImmutableEnumChecker") // A descriptor does not change once it is built.
public enum Function {
    /** Takes two or more arguments. Fails only if an argument fails and no other decides the result. */
    AND(operator("AND")
            .typedBy(SpecialForms::and)
            .by(o -> LogicOperations.connective(o.all(), false))
            .takesNulls()
            .logic()
            .inBatches(o -> LogicKernels.connective(o, false))),
    OR(operator("OR")
            .typedBy(SpecialForms::or)
            .by(o -> LogicOperations.connective(o.all(), true))
            .takesNulls()
            .logic()
            .inBatches(o -> LogicKernels.connective(o, true))),
    NOT(unnamed().takes("bool -> bool").by(LogicOperations::not).logic().inBatches(LogicKernels::not)),
    IS_NULL(unnamed()
            .typedBy(SpecialForms::isNull)
            .by(LogicOperations::isNull)
            .takesNulls()
            .logic()
            .inBatches(LogicKernels::isNull)),
    EQUAL(LogicOperations.comparison("=", o -> LogicOperations.equality(o.get(0), o.get(1), true))
            .inBatches(LogicKernels.comparison(LogicKernels.EQUAL))),
    NOT_EQUAL(LogicOperations.comparison("<>", o -> LogicOperations.equality(o.get(0), o.get(1), false))
            .symbols("!=")
            .inBatches(LogicKernels.comparison(LogicKernels.LESS | LogicKernels.GREATER))),
    LESS(LogicOperations.comparison("<", o -> LogicOperations.ordering(o.get(0), o.get(1), 0, true))
            .inBatches(LogicKernels.comparison(LogicKernels.LESS))),
    LESS_OR_EQUAL(LogicOperations.comparison("<=", o -> LogicOperations.ordering(o.get(0), o.get(1), 1, true))
            .inBatches(LogicKernels.comparison(LogicKernels.LESS | LogicKernels.EQUAL))),
    GREATER(LogicOperations.comparison(">", o -> LogicOperations.ordering(o.get(0), o.get(1), 1, false))
            .inBatches(LogicKernels.comparison(LogicKernels.GREATER))),
    GREATER_OR_EQUAL(LogicOperations.comparison(">=", o -> LogicOperations.ordering(o.get(0), o.get(1), 0, false))
            .inBatches(LogicKernels.comparison(LogicKernels.GREATER | LogicKernels.EQUAL))),
    NOT_DISTINCT(
            LogicOperations.comparison("IS NOT DISTINCT FROM", o -> LogicOperations.notDistinct(o.get(0), o.get(1)))
                    .takesNulls()
                    .inBatches(LogicKernels::notDistinct)),
    /** The value, then the list. */
    IN(unnamed()
            .typedBy(SpecialForms::in)
            .by(o -> LogicOperations.in(o.get(0), o.evaluators().subList(1, o.count())))
            .takesNulls()
            .logic()
            .inBatches(LogicKernels::in)),
    /** Pairs of condition and result, then the result for ELSE. */
    CASE(unnamed()
            .typedBy(SpecialForms::choice)
            .by(o -> LogicOperations.choice(o.all()))
            .takesNulls()
            .logic()
            .inBatches(LogicKernels::choice)),
    COALESCE(function()
            .typedBy(SpecialForms::coalesce)
            .by(o -> LogicOperations.coalesce(o.all()))
            .takesNulls()
            .logic()
            .inBatches(LogicKernels::coalesce)),
    NULLIF(function()
            .typedBy(SpecialForms::nullIf)
            .by(o -> LogicOperations.nullIf(o.get(0), o.get(1)))
            .takesNulls()
            .logic()
            .inBatches(LogicKernels::nullIf)),
    GREATEST(function()
            .typedBy(SpecialForms::greatest)
            .by(o -> LogicOperations.extreme(o.all(), 1))
            .takesNulls()
            .logic()
            .inBatches(o -> LogicKernels.extreme(o, LogicKernels.GREATER))),
    LEAST(function()
            .typedBy(SpecialForms::least)
            .by(o -> LogicOperations.extreme(o.all(), -1))
            .takesNulls()
            .logic()
            .inBatches(o -> LogicKernels.extreme(o, LogicKernels.LESS))),

    /** Converts to the call's type, in UTC. Between numbers it goes by the value's class, which may predate a widening. */
    CAST(unnamed()
            .by(o -> o.unary(value -> Casts.cast(value, o.type(), Zone.UTC)))
            .inBatches(NumberKernels::cast)),
    /** As CAST, in the zone that its second argument names. AT TIME ZONE is one too. */
    CAST_IN_ZONE(unnamed()
            .by(o -> o.inZone((value, zone) -> Casts.cast(value[0], o.type(), zone)))
            .inBatches(TimeKernels::castInZone)),
    /** Fits text to the call's length, and fails where CAST would cut it short. */
    ASSIGN(unnamed().by(o -> o.unary(value -> Casts.assign(value, o.type())))),

    ADD(NumberFunctions.add().inBatches(NumberKernels::arithmetic)),
    SUBTRACT(NumberFunctions.subtract().inBatches(NumberKernels::arithmetic)),
    MULTIPLY(NumberFunctions.multiply().inBatches(NumberKernels::arithmetic)),
    DIVIDE(NumberFunctions.divide().inBatches(NumberKernels::arithmetic)),
    MODULO(NumberFunctions.modulo().inBatches(NumberKernels::arithmetic)),
    POWER(operator("^")
            .alias("pow", "power")
            .takes("numeric, numeric -> numeric")
            .by(o -> o.binary(Transcendentals::power))
            .takes("float8, float8 -> float8")
            .by(o -> o.binary(Doubles::power))),
    BIT_AND(NumberFunctions.bitwise("&", (a, b) -> a & b)),
    BIT_OR(NumberFunctions.bitwise("|", (a, b) -> a | b)),
    BIT_XOR(NumberFunctions.bitwise("#", (a, b) -> a ^ b)),
    NEGATE(NumberFunctions.negate().inBatches(NumberKernels::signed)),
    /** With two arguments, the result has exactly that scale, so it also restores the scale of a canonical value. */
    ROUND(NumberFunctions.rounding(RoundingMode.HALF_UP, Math::rint)
            .takes("numeric, int -> numeric")
            .by(NumberFunctions.toScale(RoundingMode.HALF_UP))),
    TRUNC(NumberFunctions.rounding(RoundingMode.DOWN, a -> a < 0 ? Math.ceil(a) : Math.floor(a))
            .takes("numeric, int -> numeric")
            .by(NumberFunctions.toScale(RoundingMode.DOWN))),
    ABS(NumberFunctions.abs()),
    CEIL(NumberFunctions.rounding(RoundingMode.CEILING, Math::ceil).alias("ceiling")),
    FLOOR(NumberFunctions.rounding(RoundingMode.FLOOR, Math::floor)),
    SIGN(NumberFunctions.unary(a -> BigDecimal.valueOf(a.signum()), a -> a > 0 ? 1.0 : a < 0 ? -1.0 : 0.0)
            .neverFails()),
    DIV(function().takes("numeric, numeric -> numeric").by(o -> o.binary(Numerics::wholeQuotient))),
    SQRT(NumberFunctions.unary(Transcendentals::squareRoot, Doubles::squareRoot)),
    EXP(NumberFunctions.unary(Transcendentals::exp, Doubles::exp)),
    LN(NumberFunctions.unary(Transcendentals::ln, Doubles::ln)),
    LOG(NumberFunctions.unary(a -> Transcendentals.log(BigDecimal.TEN, a), Doubles::log10)
            .alias("log10")
            .takes("numeric, numeric -> numeric")
            .by(o -> o.binary(Transcendentals::log))),
    SCALE(function()
            .takes("numeric -> int")
            .by(o -> o.unary((BigDecimal a) -> (long) a.scale()))
            .neverFails()
            .inBatches(NumberKernels::scale)),
    TRIM_SCALE(function()
            .takes("numeric -> numeric")
            .by(o -> o.unary(Numerics::trimScale))
            .neverFails()),
    PI(function().takes("-> float8").as((_, _) -> new Constant(Math.PI, Type.DOUBLE))),
    RADIANS(NumberFunctions.ofDouble(a -> Doubles.multiply(a, Math.PI / 180))),
    DEGREES(NumberFunctions.ofDouble(a -> Doubles.divide(a, Math.PI / 180))),
    SIN(NumberFunctions.trigonometric(StrictMath::sin)),
    COS(NumberFunctions.trigonometric(StrictMath::cos)),
    TAN(NumberFunctions.trigonometric(StrictMath::tan)),
    ASIN(NumberFunctions.trigonometric(StrictMath::asin)),
    ACOS(NumberFunctions.trigonometric(StrictMath::acos)),
    ATAN(NumberFunctions.ofDouble(StrictMath::atan).neverFails()),
    ATAN2(function()
            .takes("float8, float8 -> float8")
            .by(o -> o.binary(StrictMath::atan2))
            .neverFails()),
    CBRT(NumberFunctions.ofDouble(StrictMath::cbrt).neverFails()),
    WIDTH_BUCKET(NumberFunctions.widthBucket()),

    CONCATENATE(TextFunctions.concatenate().grows().inBatches(TextKernels::concatenate)),
    /** The escape character is the backslash. {@link #LIKE_ESCAPE} converts a pattern that has another. */
    LIKE(PatternFunctions.like("LIKE", "~~", pattern -> new LikePattern(pattern)::matches)
            .inBatches(SearchKernels::like)),
    ILIKE(PatternFunctions.like("ILIKE", "~~*", LikePattern::ignoringCase).inBatches(SearchKernels::like)),
    LIKE_ESCAPE(function()
            .takes("text, text -> text")
            .by(o -> o.binary(LikePattern::withBackslash))
            .neverFailsFor(0)),
    /** Turns a pattern of SIMILAR TO into a regular expression. */
    SIMILAR_TO_ESCAPE(function()
            .takes("text -> text; text, text -> text")
            .by(o -> o.withDefault(2, "\\").binary(SimilarPattern::toRegularExpression))),
    MATCHES(PatternFunctions.matches("~", false)),
    MATCHES_IGNORING_CASE(PatternFunctions.matches("~*", true)),
    REGEXP_LIKE(PatternFunctions.withFlags("text, text", "bool", (pattern, a) -> pattern.occursIn((String) a[0]))),
    REGEXP_MATCH(PatternFunctions.withFlags(
                    "text, text",
                    "text[]",
                    (pattern, a) -> pattern.matches((String) a[0]).get(1))
            .givesNulls()),
    /** All that {@code regexp_matches} gives, as one record. */
    REGEXP_ALL_MATCHES(PatternFunctions.allMatches()),
    REGEXP_REPLACE(PatternFunctions.replace().grows()),
    REGEXP_SPLIT_TO_ARRAY(
            PatternFunctions.withFlags("text, text", "text[]", (pattern, a) -> pattern.split((String) a[0]))),
    REGEXP_COUNT(PatternFunctions.plain(function(), "int", RegularExpression::count)),
    REGEXP_SUBSTR(PatternFunctions.plain(function(), "text", (pattern, text) -> pattern.extract(text, false))
            .givesNulls()),
    /** {@code substring(text FROM pattern)} */
    SUBSTRING_BY_PATTERN(PatternFunctions.plain(unnamed(), "text", (pattern, text) -> pattern.extract(text, true))
            .givesNulls()),
    UPPER(TextFunctions.otherCase(Texts::upper, 'a')),
    LOWER(TextFunctions.otherCase(Texts::lower, 'A')),
    INITCAP(TextFunctions.unary(Texts::capitalize)),
    LENGTH(function("char_length", "character_length")
            .takes("text -> int")
            .by(o -> o.unary(Texts::length))
            .inBatches(SearchKernels::length)
            .neverFails()),
    OCTET_LENGTH(function()
            .takes("text -> int; bpchar -> int")
            .by(o -> o.unary(TextFunctions::octets))
            .neverFails()),
    SUBSTR(function()
            .takes("text, int -> text; text, int, int -> text")
            .by(o -> o.withDefault(3, 1L << Integer.SIZE).ternary(Texts::substring))
            .inBatches(SearchKernels::substring)),
    SUBSTRING(TextFunctions.substring()),
    OVERLAY(function()
            .takes("text, text, int -> text; text, text, int, int -> text")
            .by(o -> o.many(TextFunctions::overlay))),
    REPLACE(function()
            .takes("text, text, text -> text")
            .by(o -> o.ternary(Texts::replace))
            .inBatches(SearchKernels::replace)),
    STRPOS(function("position")
            .takes("text, text -> int")
            .by(o -> o.binary(Texts::position))
            .inBatches(SearchKernels::position)
            .neverFails()),
    LEFT(function()
            .takes("text, int -> text")
            .by(o -> o.binary(Texts::left))
            .inBatches(SearchKernels::left)
            .neverFails()),
    RIGHT(function().takes("text, int -> text").by(o -> o.binary(Texts::right)).neverFails()),
    LPAD(TextFunctions.padding(Texts::padStart)),
    RPAD(TextFunctions.padding(Texts::padEnd)),
    BTRIM(TextFunctions.trimming(Texts::trim).alias("trim")),
    LTRIM(TextFunctions.trimming(Texts::trimStart)),
    RTRIM(TextFunctions.trimming(Texts::trimEnd)),
    CONCAT(TextFunctions.concat().grows().inBatches(TextKernels::join)),
    CONCAT_WS(TextFunctions.concatWithSeparator().grows().inBatches(TextKernels::join)),
    SPLIT_PART(function()
            .takes("text, text, int -> text")
            .by(o -> o.ternary(Texts::splitPart))
            .inBatches(SearchKernels::splitPart)
            .neverFailsFor(0)),
    STARTS_WITH(function()
            .symbols("^@")
            .takes("text, text -> bool")
            .by(o -> o.binary((String text, String prefix) -> text.startsWith(prefix)))
            .neverFails()),
    REVERSE(TextFunctions.unary(text -> new StringBuilder(text).reverse().toString())),
    REPEAT(function().takes("text, int -> text").by(o -> o.binary(Texts::repeat))),
    TRANSLATE(function()
            .takes("text, text, text -> text")
            .by(o -> o.ternary(Texts::translate))
            .neverFails()),
    MD5(TextFunctions.unary(Texts::md5).inBatches(TextKernels::md5)),
    ASCII(function()
            .takes("text -> int")
            .by(o -> o.unary((String text) -> text.isEmpty() ? 0L : text.codePointAt(0)))
            .neverFails()),
    @Since(6)
    FORMAT(TextFunctions.format()),
    @Since(6)
    QUOTE_IDENT(TextFunctions.unary(Quoting::name)),
    @Since(6)
    QUOTE_LITERAL(TextFunctions.quoteLiteral()),
    /** {@code to_char} of a number */
    @Since(6)
    NUMBER_TO_CHAR(unnamed()
            .takes("T, text -> text", Kind.INT, Kind.BIGINT, Kind.NUMERIC, Kind.REAL, Kind.DOUBLE)
            .by(o -> o.prepared(1, pattern -> new NumberPattern(pattern)::format))
            .neverFailsFor(0)),
    CHR(function().takes("int -> text").by(o -> o.unary(Texts::character))),

    DATE_TRUNC(TimeFunctions.truncate().inBatches(TimeKernels::truncate)),
    /** The field's name, then the value. */
    EXTRACT(TimeFunctions.extract().inBatches(TimeKernels::extract)),
    DATE_PART(TimeFunctions.datePart().inBatches(TimeKernels::datePart)),
    MAKE_DATE(function().takes("int, int, int -> date").by(o -> o.ternary(DateTimes::makeDate))),
    AGE(TimeFunctions.age()),
    TO_CHAR(TimeFunctions.toChar()),
    DATE(function().typedBy((typing, a) -> typing.cast(SpecialForms.only("date", a), Type.DATE))),
    TIMEZONE(TimeFunctions.atTimeZone()),
    /** Adds an interval to an instant by the calendar of the zone that its third argument names. */
    ADD_IN_ZONE(unnamed()
            .takes("timestamptz, interval, text -> timestamptz")
            .by(o -> o.inZone((a, zone) -> Instants.add((ZonedTimestamp) a[0], (Interval) a[1], zone)))),
    DATE_BIN(TimeFunctions.bin().inBatches(TimeKernels::bin)),
    MAKE_TIME(function().takes("int, int, float8 -> time").by(o -> o.ternary(DateTimes::makeTime))),
    MAKE_TIMESTAMP(TimeFunctions.makeTimestamp()),
    MAKE_TIMESTAMPTZ(TimeFunctions.makeInstant()),
    MAKE_INTERVAL(TimeFunctions.makeInterval()),
    JUSTIFY_DAYS(function().takes("interval -> interval").by(o -> o.unary(Intervals::justifyDays))),
    JUSTIFY_HOURS(function().takes("interval -> interval").by(o -> o.unary(Intervals::justifyHours))),
    TO_DATE(TimeFunctions.toDate()),
    TO_TIMESTAMP(TimeFunctions.toTimestamp()),

    /** {@code ARRAY[...]} */
    ARRAY(unnamed()
            .typedBy(ArrayFunctions::construct)
            .by(o -> o.withNulls(values -> new ArrayValue(Arrays.asList(values))))
            .takesNulls()
            .neverFails()),
    /** An element of an array or a record, by its number. */
    ELEMENT(unnamed()
            .takes("T[], bigint -> T")
            .by(LastResult::element)
            .givesNulls()
            .neverFails()),
    SLICE(unnamed()
            .takes("T[], int, int -> T[]")
            .by(o -> o.ternary(SqlArrays::slice))
            .neverFails()),
    /** A value, an array, the name of a test, and a truth: whether the test gives that truth for the value and some element. */
    ANY_ELEMENT(unnamed().by(ArrayFunctions::anyElement).takesNulls()),
    CARDINALITY(function()
            .takes("T[] -> int; record -> int")
            .by(o -> o.unary((ArrayValue array) -> (long) array.size()))
            .neverFails()),
    ARRAY_LENGTH(ArrayFunctions.bound(ArrayValue::size).alias("array_upper")),
    ARRAY_LOWER(ArrayFunctions.bound(_ -> 1)),
    ARRAY_CAT(ArrayFunctions.takingNulls(
                    "T[], T[] -> T[]", a -> SqlArrays.concatenate((ArrayValue) a[0], (ArrayValue) a[1]))
            .grows()),
    ARRAY_APPEND(ArrayFunctions.takingNulls(
                    "T[], T -> T[]", a -> SqlArrays.concatenate((ArrayValue) a[0], SqlArrays.single(a[1])))
            .grows()),
    ARRAY_PREPEND(ArrayFunctions.takingNulls(
                    "T, T[] -> T[]", a -> SqlArrays.concatenate(SqlArrays.single(a[0]), (ArrayValue) a[1]))
            .grows()),
    ARRAY_REMOVE(ArrayFunctions.takingNulls("T[], T -> T[]", a -> SqlArrays.remove((ArrayValue) a[0], a[1]))),
    ARRAY_POSITION(ArrayFunctions.takingNulls("T[], T -> int", a -> SqlArrays.position((ArrayValue) a[0], a[1]))),
    ARRAY_TO_STRING(ArrayFunctions.toText().grows()),
    STRING_TO_ARRAY(ArrayFunctions.takingNulls(
            "text, text -> text[]; text, text, text -> text[]",
            a -> SqlArrays.split((String) a[0], (String) a[1], a.length > 2 ? (String) a[2] : null))),
    CONTAINS(ArrayFunctions.containment("@>", false)),
    CONTAINED(ArrayFunctions.containment("<@", true)),
    OVERLAPS(operator("&&")
            .takes("T[], T[] -> bool")
            .by(o -> o.binary(SqlArrays::overlap))
            .neverFails()),

    JSON_CHILD(JsonFunctions.child("->", false)),
    JSON_CHILD_TEXT(JsonFunctions.child("->>", true)),
    JSON_PATH(JsonFunctions.path("#>", false)),
    JSON_PATH_TEXT(JsonFunctions.path("#>>", true)),
    JSON_EXTRACT_PATH(JsonFunctions.extractPath(Kind.JSON, "#>")),
    JSON_EXTRACT_PATH_TEXT(JsonFunctions.extractPath(Kind.JSON, "#>>")),
    JSONB_EXTRACT_PATH(JsonFunctions.extractPath(Kind.JSONB, "#>")),
    JSONB_EXTRACT_PATH_TEXT(JsonFunctions.extractPath(Kind.JSONB, "#>>")),
    JSONB_HAS(operator("?")
            .alias("jsonb_exists")
            .takes("jsonb, text -> bool")
            .by(o -> o.binary(Jsons::has))
            .neverFails()),
    JSONB_HAS_ANY(operator("?|")
            .takes("jsonb, text[] -> bool")
            .by(o -> o.binary(Jsons::hasAny))
            .neverFails()),
    JSONB_HAS_ALL(operator("?&")
            .takes("jsonb, text[] -> bool")
            .by(o -> o.binary(Jsons::hasAll))
            .neverFails()),
    JSONB_CONCAT(function()
            .takes("jsonb, jsonb -> jsonb")
            .by(o -> o.binary(Jsons::concatenate))
            .grows()
            .neverFails()),
    JSONB_TYPEOF(
            function().takes("jsonb -> text").by(o -> o.unary(Jsons::typeOf)).neverFails()),
    JSON_TYPEOF(function().takes("json -> text").by(o -> o.unary(Jsons::typeOf)).neverFails()),
    JSONB_ARRAY_LENGTH(function().takes("jsonb -> int").by(o -> o.unary(Jsons::length))),
    JSON_ARRAY_LENGTH(function().takes("json -> int").by(o -> o.unary(Jsons::length))),
    TO_JSONB(JsonFunctions.toJsonb()),
    JSONB_BUILD_ARRAY(JsonFunctions.buildArray()),
    JSONB_BUILD_OBJECT(JsonFunctions.buildObject()),
    @Since(6)
    TO_JSON(JsonBuilders.toJson()),
    @Since(6)
    JSON_BUILD_ARRAY(JsonBuilders.buildArray()),
    @Since(6)
    JSON_BUILD_OBJECT(JsonBuilders.buildObject()),
    /** Takes a value's JSON and whether its type is a scalar one, and gives it as an object's key. */
    @Since(6)
    JSON_KEY(JsonBuilders.key()),
    /** Takes the parts of an array or an object, and the name of a layout. */
    @Since(6)
    JSON_OF_PARTS(JsonBuilders.ofParts()),
    /** The objects in an array, or unless the second argument says that there are many, the one object. */
    @Since(6)
    JSON_RECORDS(unnamed().takes("T, bool -> T[]", Kind.JSON, Kind.JSONB).by(o -> o.binary(Jsons::records))),
    @Since(6)
    JSON_AS_TEXTS(unnamed()
            .takes("T -> text[]", Kind.JSON, Kind.JSONB)
            .by(o -> o.unary(Jsons::asTexts))
            .givesNulls()),
    /** The elements of a JSON array, as an array. This and the next two are what set-returning functions read. */
    JSON_ELEMENTS(unnamed().takes("T -> T[]", Kind.JSON, Kind.JSONB).by(o -> o.unary(Jsons::elements))),
    JSON_KEYS(unnamed().takes("T -> text[]", Kind.JSON, Kind.JSONB).by(o -> o.unary(Jsons::keys))),
    JSON_VALUES(unnamed().takes("T -> T[]", Kind.JSON, Kind.JSONB).by(o -> o.unary(Jsons::values))),

    /** How many values {@code generate_series} has for a start, a stop, a step and the name of a zone. */
    SERIES_LENGTH(SeriesFunctions.length()),
    /** One of them, given the start, its number, the step and the name of a zone. It must exist. */
    SERIES_VALUE(SeriesFunctions.value()),
    /** Gives a count of rows back, or fails if it is more than a view can make out of one row. */
    BOUNDED_COUNT(unnamed().takes("bigint -> bigint").by(o -> o.unary(Series::bounded))),
    /** Takes the percentiles of a group and how many values that has, and gives them unless it has none. */
    @Since(6)
    PERCENTILES(unnamed()
            .takes("T[], bigint -> T[]")
            .by(o -> o.binary((ArrayValue results, Long count) -> count == 0 ? null : results))
            .givesNulls()
            .neverFails()),
    /** The square root with as many decimals as its argument, which is how a deviation comes from a variance. */
    SQRT_AT_SCALE(unnamed()
            .takes("numeric -> numeric")
            .by(o -> o.unary(Transcendentals::squareRootAtScale))
            .neverFails()),
    /** The exact NUMERIC of a stored total or a finite DOUBLE, and otherwise NULL. Sums of these can be undone. */
    EXACT_NUMERIC(unnamed()
            .takes("float8 -> numeric")
            .by(o -> o.unary(Casts::exactly))
            .givesNulls()
            .neverFails()
            .inBatches(NumberKernels::cast)),
    /** Takes a stored integer total, which may lie beyond a BIGINT's range, and a limit. Gives the nearest value within ±limit. */
    CLAMP(unnamed()
            .takes("bigint, bigint -> bigint")
            .by(o -> o.binary(Integers::clamp))
            .neverFails()
            .inBatches(NumberKernels::clamp)),
    /** A BIGINT that is the same for values that SQL does not tell apart. It is never stored, so it may change. */
    HASH(unnamed()
            .typedBy(SpecialForms::hash)
            .by(ClosureCompiler::hash)
            .takesNulls()
            .neverFails()),
    /** Takes a row count and a value, and fails if a scalar subquery gave more than one row. */
    SINGLE_VALUE(unnamed()
            .typedBy(SpecialForms::singleValue)
            .by(ClosureCompiler::singleValue)
            .takesNulls()),
    /** NULL if its argument can be evaluated, and otherwise the name of the SqlState, a colon and the message. */
    FAILURE_OF(unnamed()
            .typedBy(SpecialForms::failureOf)
            .by(ClosureCompiler::failureOf)
            .takesNulls()
            .neverFails()
            .inBatches(FailureKernel::of)),
    /** Takes a text from FAILURE_OF and a value, and fails with that error unless the text is NULL. */
    @Since(5)
    UNLESS_FAILED(unnamed()
            .typedBy(SpecialForms::unlessFailed)
            .by(ClosureCompiler::unlessFailed)
            .takesNulls()),
    /** Fails, for the name of a setting that was not found. It stands beside the settings, so no shard computes it. */
    UNKNOWN_SETTING(unnamed().takes("text -> text").by(o -> o.unary(SpecialForms::unknownSetting))),
    /** See {@link Spans}. */
    @Since(6)
    SPAN(unnamed()
            .typedBy(Spans::typed)
            .by(o -> o.withNulls(Spans::evaluate))
            .takesNulls()
            .neverFails()
            .inBatches(Spans::kernel)),
    @Since(6)
    SPANS_MEET(unnamed()
            .takes("bigint, bigint -> boolean")
            .by(o -> o.<Long, Long>binary(Spans::meet))
            .neverFails()
            .inBatches(Spans::meetKernel)),
    /** See {@link Home}. The key's columns follow the argument that is listed here. */
    HOME(unnamed()
            .takes("int -> int")
            .by(o -> o.withNulls(Home::evaluate))
            .takesNulls()
            .neverFails()
            .inBatches(Home::kernel)),
    /** See {@link Clock}. */
    CLOCK(unnamed()
            .takes("text -> timestamptz")
            .by(o -> o.unary(Clock::refuse))
            .givesNulls()
            .neverFails());

    private final FunctionDescriptor descriptor;

    Function(FunctionDescriptor descriptor) {
        this.descriptor = descriptor;
    }

    public FunctionDescriptor descriptor() {
        return descriptor;
    }

    /** Whether it is written between its arguments. */
    public boolean infix() {
        return descriptor.symbol().isPresent();
    }

    public String sqlName() {
        return descriptor.symbol().orElseGet(() -> name().toLowerCase(Locale.ROOT));
    }

    /** Whether it is one of the six operators that compare. */
    public boolean comparison() {
        return compareTo(EQUAL) >= 0 && compareTo(GREATER_OR_EQUAL) <= 0;
    }

    /** Whether any NULL argument makes the result NULL. */
    public boolean propagatesNull() {
        return descriptor.propagatesNull();
    }
}
