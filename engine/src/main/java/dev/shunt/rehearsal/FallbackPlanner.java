package dev.shunt.rehearsal;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.reuse.Shortcut;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** If planning throws, as when a plan fails its own validation, plans again with ever more {@link Precautions}. */
public final class FallbackPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(FallbackPlanner.class);

    private FallbackPlanner() {}

    /**
     * @param planning plans the way from {@code live} to {@code desired}, with whichever planner it is given
     * @throws Refusal also if even the plainest plan fails
     */
    public static Plan plan(
            Planner planner, GraphVersion live, List<SourceFile> desired, Function<Planner, Plan> planning) {
        try {
            return planning.apply(planner);
        } catch (SqlException | Refusal forTheUser) {
            throw forTheUser;
        } catch (RuntimeException bug) {
            LOG.error("The planner failed, and tries costlier plans. This is a bug in Shunt; please report it", bug);
            for (Precautions precautions : inOrderOfCost(live, desired)) {
                try {
                    return planning.apply(planner.taking(precautions))
                            .withObstacle(
                                    EnumSet.complementOf(EnumSet.of(ChangeClass.METADATA)),
                                    "a cheaper plan could not be proven; please report this: " + bug);
                } catch (SqlException | Refusal forTheUser) {
                    throw forTheUser;
                } catch (RuntimeException again) {
                    LOG.warn("a costlier plan failed too: {}", again.toString());
                }
            }
            throw new Refusal(
                    ("Every plan for this change failed: %s. This is a bug in Shunt; please report it. Apply the change in parts, or word it differently. Nothing was changed.")
                            .formatted(bug));
        }
    }

    private static List<Precautions> inOrderOfCost(GraphVersion live, List<SourceFile> desired) {
        Set<Shortcut> all = Set.of(Shortcut.values());
        Set<String> reached = live.withReaders(GraphText.editsBetween(live.sources(), desired).stream()
                .map(DefinitionEdit::name)
                .toList());
        return List.of(
                Precautions.avoiding(Shortcut.values()),
                new Precautions(all, reached, Set.of()),
                new Precautions(all, reached, reached),
                new Precautions(all, reached, reached, true));
    }
}
