package dev.shunt.planner;

import dev.shunt.planner.layout.Blueprint;
import dev.shunt.planner.wiring.Edge;
import java.util.List;
import java.util.Map;

/** The stores that a graph needs, before they are placed, and the edges by which each table or view is read from them. */
record Layout(Blueprint blueprint, Map<String, List<Edge>> readings) {}
