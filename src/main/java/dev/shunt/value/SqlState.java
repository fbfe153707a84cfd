package dev.shunt.value;

/** PostgreSQL's error codes, which clients act on. */
public enum SqlState {
    PROTOCOL_VIOLATION("08P01"),
    FEATURE_NOT_SUPPORTED("0A000"),
    CARDINALITY_VIOLATION("21000"),
    STRING_TOO_LONG("22001"),
    NUMERIC_OUT_OF_RANGE("22003"),
    INVALID_DATETIME_FORMAT("22007"),
    DATETIME_OUT_OF_RANGE("22008"),
    SUBSTRING_ERROR("22011"),
    DIVISION_BY_ZERO("22012"),
    INVALID_ENCODING("22021"),
    INVALID_PARAMETER_VALUE("22023"),
    INVALID_TEXT_REPRESENTATION("22P02"),
    BAD_COPY_FORMAT("22P04"),
    NOT_NULL_VIOLATION("23502"),
    UNIQUE_VIOLATION("23505"),
    READ_ONLY_TRANSACTION("25006"),
    IN_FAILED_TRANSACTION("25P02"),
    INVALID_PASSWORD("28P01"),
    /** Certainly not committed, or a read whose point is lost. Trying again is safe. */
    SERIALIZATION_FAILURE("40001"),
    /** The write may or may not have been committed. */
    OUTCOME_UNKNOWN("40003"),
    SYNTAX_ERROR("42601"),
    DUPLICATE_COLUMN("42701"),
    AMBIGUOUS_COLUMN("42702"),
    UNDEFINED_COLUMN("42703"),
    GROUPING_ERROR("42803"),
    DATATYPE_MISMATCH("42804"),
    WRONG_OBJECT_TYPE("42809"),
    CANNOT_COERCE("42846"),
    UNDEFINED_FUNCTION("42883"),
    UNDEFINED_TABLE("42P01"),
    DUPLICATE_TABLE("42P07"),
    INVALID_DEFINITION("42P17"),
    DISK_FULL("53100"),
    OUT_OF_MEMORY("53200"),
    LIMIT_EXCEEDED("54000"),
    QUERY_CANCELED("57014"),
    CLUSTER_UNAVAILABLE("57P03"),
    INTERNAL_ERROR("XX000");

    private final String code;

    SqlState(String code) {
        this.code = code;
    }

    public String code() {
        return code;
    }
}
