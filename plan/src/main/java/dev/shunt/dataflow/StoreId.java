package dev.shunt.dataflow;

/** Stores, accumulators and fills draw their numbers from one sequence, and a number is never used twice. */
public record StoreId(int number) {}
