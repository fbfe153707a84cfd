package dev.shunt.planner.mutation;

/** What a mutant does to one chain of edits. The later say more about its condition. */
enum Effect {
    SAME_PLAN,
    /** A plan with right rows, and more stores, inputs or backfills. */
    COSTLIER,
    /** The planner throws, or its plan fails validation. In a cluster a costlier plan would be tried. */
    NO_PLAN,
    /** A plan with right rows, and as many stores, inputs and backfills. */
    OTHER_PLAN,
    /** A plan with right rows, and fewer stores, inputs or backfills. */
    CHEAPER,
    ENGINE_FAILS,
    WRONG_ROWS
}
