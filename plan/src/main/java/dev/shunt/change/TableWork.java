package dev.shunt.change;

public record TableWork(String name, long rowsRead, long rowsWritten) {}
