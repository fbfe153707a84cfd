package dev.shunt.engine.program;

/**
 * The way by which one fill's partial aggregates enter some groups. They travel apart from the store's others, so that the
 * receiver may put them off. The fills of a fork all use that of the first.
 *
 * @param index names it in messages, and lies beyond the {@link StoreNode#index indexes} of all stores
 */
public record FillInlet(int index, int fill) {}
