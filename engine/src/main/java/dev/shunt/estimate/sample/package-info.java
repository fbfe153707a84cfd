/**
 * Weighted samples of stores, and what they say of filters, groups and joins. No statistics are stored or kept up: a
 * {@link Sampler} finds both the size of a store and its sample by seeking, when a plan needs them.
 */
package dev.shunt.estimate.sample;
