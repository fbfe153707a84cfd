package dev.shunt.planner.layout;

import dev.shunt.planner.wiring.Port;

/** Some rows as the join of two parts, with a guess at each part's size as a share of the whole. */
record Split(BinaryJoin join, double leftShare, double rightShare) {
    double share(int side) {
        return side == Port.LEFT ? leftShare : rightShare;
    }
}
