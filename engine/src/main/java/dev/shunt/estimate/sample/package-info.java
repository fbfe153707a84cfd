/**
 * Weighted samples of stores, and what they say of filters, groups, lookups and joins. No statistics are kept up but the sizes of runs: a
 * {@link Sampler} reads a store's sample from those when a plan needs it.
 */
package dev.shunt.estimate.sample;
