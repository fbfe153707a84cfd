package dev.shunt.batch;

/**
 * Where rows stand in some order. Rows that are equal in it have one rank, and a later row has a higher one.
 *
 * @param ofRow each row's rank
 * @param count every rank is less
 */
public record Ranks(int[] ofRow, int count) {}
