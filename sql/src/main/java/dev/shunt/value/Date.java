package dev.shunt.value;

/** A DATE, in days since 1970-01-01. */
public record Date(int days) {}
