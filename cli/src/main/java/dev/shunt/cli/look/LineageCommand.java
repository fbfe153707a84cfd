package dev.shunt.cli.look;

import dev.shunt.change.Lineage;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.show.LineageText;
import dev.shunt.client.AdminClient;
import dev.shunt.sql.bind.Suggestions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "lineage", description = "Show where a view's columns come from, and which views use them.")
public final class LineageCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "A live table or view.")
    private String name;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public void run() {
        try (AdminClient client = cluster.connect()) {
            Lineage graph = client.lineage();
            Lineage.Relation relation = graph.relations().stream()
                    .filter(each -> each.name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("relation \"" + name + "\" does not exist"
                            + Suggestions.hint(
                                    name,
                                    graph.relations().stream()
                                            .map(Lineage.Relation::name)
                                            .toList())));
            cluster.result(relation, () -> LineageText.of(relation, graph));
        }
    }
}
