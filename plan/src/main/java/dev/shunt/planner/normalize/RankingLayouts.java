package dev.shunt.planner.normalize;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sequences in which one view's rankings may have their keys: as they are live; or else as an earlier view has them, so
 * that the two share a store; or else in the places of those that they replace. No hash has a say, as an edit above would change it.
 */
final class RankingLayouts {
    private final RankingPrecedent precedent;
    private final String view;
    /** By {@link RankingKeys#canonical}, what the views before this one chose where nothing was live. */
    private final Map<RankingKeys, RankingKeys> earlier;

    private final Map<RankingKeys, RankingKeys> chosen = new HashMap<>();
    private final Map<RankingKeys, List<RankingKeys>> answers = new LinkedHashMap<>();

    RankingLayouts(RankingPrecedent precedent, String view, Map<RankingKeys, RankingKeys> earlier) {
        this.precedent = precedent;
        this.view = view;
        this.earlier = earlier;
    }

    /** At least one, and the best first. */
    List<RankingKeys> of(RankingKeys written) {
        return written.leavesAChoice() ? answers.computeIfAbsent(written, this::find) : List.of(written);
    }

    private List<RankingKeys> find(RankingKeys written) {
        List<RankingKeys> live = precedent.asStored(written);
        if (!live.isEmpty()) {
            return live;
        }
        return List.of(chosen.computeIfAbsent(
                written.canonical(),
                keys -> earlier.containsKey(keys) ? earlier.get(keys) : precedent.asReplaced(view, written)));
    }

    /** What the view has asked, in order. Its normal form holds only as long as the answers do. */
    Map<RankingKeys, List<RankingKeys>> answers() {
        return answers;
    }

    /** Answers the same questions, and says whether the answers are the same. */
    boolean repeats(Map<RankingKeys, List<RankingKeys>> before) {
        return before.entrySet().stream().allMatch(answer -> of(answer.getKey()).equals(answer.getValue()));
    }

    /** Lets later views follow this one's choices. */
    void publish() {
        earlier.putAll(chosen);
    }
}
