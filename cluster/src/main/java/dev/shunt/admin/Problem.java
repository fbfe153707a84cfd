package dev.shunt.admin;

public record Problem(Kind kind, String message) {
    public enum Kind {
        BAD_INPUT,
        REFUSED
    }
}
