package dev.shunt.value;

/** A TIMESTAMP without time zone, in microseconds since 1970-01-01. */
public record Timestamp(long micros) {}
