package dev.shunt.planner.layout;

import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.normalize.GraphNormalizer;
import java.util.List;
import java.util.Optional;

/** What the whole graph says about which joins are lookups, and from where. No order of its views has a part in it. */
public final class LookupPolicy {

    private final List<Rows> views;
    private final Optional<StoreId> clock;
    private final boolean allowsLookups;
    private final boolean allowsSpans;
    private final int featureLevel;

    /** Null until it is asked for. */
    private RankingSurvey rankings;

    /** {@code clock} is the table of the time, if the graph has one. */
    public LookupPolicy(
            List<Rows> views, Optional<StoreId> clock, boolean allowsLookups, boolean allowsSpans, int featureLevel) {
        this.allowsSpans = allowsSpans && featureLevel >= GraphNormalizer.SEEKING_LEVEL;
        this.featureLevel = featureLevel;
        this.views = views;
        this.clock = clock;
        this.allowsLookups = allowsLookups;
    }

    Optional<StoreId> clock() {
        return clock;
    }

    /** See {@link JoinSpans}. */
    boolean allowsSpans() {
        return allowsSpans;
    }

    /** See {@link GroupedFacts} and {@link SparseLevel}. As with spans, a plan that has failed its rehearsal is made again without. */
    boolean allowsOtherFeeds() {
        return allowsSpans;
    }

    boolean allowsLookups() {
        return allowsLookups;
    }

    /** Whether all nodes know stacks, and rankings that store their sort keys once. */
    boolean allowsNewRankings() {
        return featureLevel >= WindowStack.FEATURE_LEVEL;
    }

    /** See {@link SnowflakeRoot}. */
    boolean allowsLookupsFromStacks() {
        return allowsOtherFeeds() && featureLevel >= WindowStack.LOOKUP_LEVEL;
    }

    RankingSurvey rankings() {
        rankings = rankings == null ? new RankingSurvey(views) : rankings;
        return rankings;
    }
}
