package dev.shunt.transport;

import dev.shunt.codec.Codec;

/** A kind of request and its reply. Both are records that {@link Codec} can write, {@code byte[]} or {@code Void}. */
public record Endpoint<Q, R>(String name, Class<Q> request, Class<R> reply) {}
