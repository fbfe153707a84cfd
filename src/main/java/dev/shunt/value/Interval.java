package dev.shunt.value;

/** An INTERVAL. Its three parts stay apart because months and days differ in length. */
public record Interval(int months, int days, long micros) {}
