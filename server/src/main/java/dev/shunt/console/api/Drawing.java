package dev.shunt.console.api;

import java.util.List;

/** For each box of a {@link Sketch} its upper left corner, and for each link its corners. */
record Drawing(long width, long height, List<Point> boxes, List<List<Point>> links) {
    record Point(long x, long y) {
        static Point near(double x, double y) {
            return new Point(Math.round(x), Math.round(y));
        }
    }
}
