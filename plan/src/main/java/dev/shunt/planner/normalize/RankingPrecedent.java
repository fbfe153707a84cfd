package dev.shunt.planner.normalize;

import java.util.List;

/** Says in which sequence a ranking is to have the keys whose sequence SQL leaves open. */
public interface RankingPrecedent {
    /** For forms that are only compared with each other: every wording gets the same sequence. */
    RankingPrecedent CANONICAL = new RankingPrecedent() {
        @Override
        public List<RankingKeys> asStored(RankingKeys written) {
            return List.of(written.canonical());
        }

        @Override
        public RankingKeys asReplaced(String view, RankingKeys written) {
            return written.canonical();
        }
    };

    /** The keys as each live ranking has them that has them all, whatever the filters above it. */
    List<RankingKeys> asStored(RankingKeys written);

    /** The keys in the places of their counterparts in the view's nearest live ranking, or as written if it has none. */
    RankingKeys asReplaced(String view, RankingKeys written);
}
