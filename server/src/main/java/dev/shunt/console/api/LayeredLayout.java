package dev.shunt.console.api;

import dev.shunt.console.api.Drawing.Point;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.elk.alg.layered.LayeredLayoutProvider;
import org.eclipse.elk.alg.layered.options.LayeredOptions;
import org.eclipse.elk.alg.layered.options.LayeringStrategy;
import org.eclipse.elk.alg.layered.options.NodePlacementStrategy;
import org.eclipse.elk.core.data.LayoutMetaDataService;
import org.eclipse.elk.core.options.Alignment;
import org.eclipse.elk.core.options.Direction;
import org.eclipse.elk.core.options.EdgeRouting;
import org.eclipse.elk.core.util.NullElkProgressMonitor;
import org.eclipse.elk.graph.ElkEdge;
import org.eclipse.elk.graph.ElkEdgeSection;
import org.eclipse.elk.graph.ElkNode;
import org.eclipse.elk.graph.ElkPort;
import org.eclipse.elk.graph.util.ElkGraphUtil;

/** Draws a graph in layers from left to right, with the Eclipse Layout Kernel. */
final class LayeredLayout {
    /** The tight placement is about half as high, but takes several times as long. */
    private static final int MOST_LINKS_PACKED_TIGHTLY = 600;

    static {
        // Its first use registers the options' defaults, which the algorithm takes for granted.
        LayoutMetaDataService.getInstance();
    }

    private LayeredLayout() {}

    static Drawing draw(Sketch sketch) {
        ElkNode graph = emptyGraph();
        graph.setProperty(LayeredOptions.SPACING_NODE_NODE, 0.4 * sketch.height());
        graph.setProperty(
                LayeredOptions.NODE_PLACEMENT_STRATEGY,
                sketch.links().size() <= MOST_LINKS_PACKED_TIGHTLY
                        ? NodePlacementStrategy.NETWORK_SIMPLEX
                        : NodePlacementStrategy.BRANDES_KOEPF);
        // With one outlet, a view with thirty readers has one line that branches, and not thirty side by side.
        var outlets = new ArrayList<ElkPort>();
        for (int width : sketch.widths()) {
            ElkNode box = ElkGraphUtil.createNode(graph);
            box.setDimensions(width, sketch.height());
            box.setProperty(LayeredOptions.ALIGNMENT, Alignment.LEFT);
            outlets.add(ElkGraphUtil.createPort(box));
        }
        List<ElkNode> boxes = graph.getChildren();
        List<ElkEdge> links = sketch.links().stream()
                .map(link -> ElkGraphUtil.createSimpleEdge(outlets.get(link.from()), boxes.get(link.to())))
                .toList();
        new LayeredLayoutProvider().layout(graph, new NullElkProgressMonitor());
        return new Drawing(
                Math.round(graph.getWidth()),
                Math.round(graph.getHeight()),
                boxes.stream().map(box -> Point.near(box.getX(), box.getY())).toList(),
                links.stream()
                        .map(link -> corners(link.getSections().getFirst()))
                        .toList());
    }

    private static ElkNode emptyGraph() {
        ElkNode graph = ElkGraphUtil.createGraph();
        graph.setProperty(LayeredOptions.DIRECTION, Direction.RIGHT);
        graph.setProperty(LayeredOptions.EDGE_ROUTING, EdgeRouting.ORTHOGONAL);
        graph.setProperty(LayeredOptions.SEPARATE_CONNECTED_COMPONENTS, false);
        // Tables are then all at the left, and a view's column is its depth.
        graph.setProperty(LayeredOptions.LAYERING_STRATEGY, LayeringStrategy.LONGEST_PATH_SOURCE);
        graph.setProperty(LayeredOptions.SPACING_EDGE_NODE, 6.0);
        graph.setProperty(LayeredOptions.SPACING_EDGE_EDGE, 4.0);
        graph.setProperty(LayeredOptions.SPACING_NODE_NODE_BETWEEN_LAYERS, 24.0);
        graph.setProperty(LayeredOptions.SPACING_EDGE_NODE_BETWEEN_LAYERS, 10.0);
        graph.setProperty(LayeredOptions.SPACING_EDGE_EDGE_BETWEEN_LAYERS, 4.0);
        return graph;
    }

    private static List<Point> corners(ElkEdgeSection section) {
        var corners = new ArrayList<Point>();
        corners.add(Point.near(section.getStartX(), section.getStartY()));
        section.getBendPoints().forEach(bend -> corners.add(Point.near(bend.getX(), bend.getY())));
        corners.add(Point.near(section.getEndX(), section.getEndY()));
        return corners;
    }
}
