package dev.shunt.graphtest;

import java.io.StringReader;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A part of a YAML file, which knows its place. Scalars stay as they were typed, so that a column's type decides what {@code 01234},
 * {@code 1.10} or {@code no} means. Each method throws an {@link IllegalArgumentException} for a part of another shape.
 */
record Yaml(Path file, Node node) {
    /** Empty if the file has only comments. */
    static Optional<Yaml> parse(Path file, String text) {
        var options = new LoaderOptions();
        options.setMergeOnCompose(true);
        // The limits are for strangers' documents. Nothing here expands an alias beyond the rows of a test.
        options.setMaxAliasesForCollections(Integer.MAX_VALUE);
        options.setCodePointLimit(Integer.MAX_VALUE);
        try {
            return Optional.ofNullable(new org.yaml.snakeyaml.Yaml(options).compose(new StringReader(text)))
                    .map(root -> new Yaml(file, root));
        } catch (YAMLException failure) {
            throw new IllegalArgumentException(file + " is not YAML: " + failure.getMessage(), failure);
        }
    }

    String place() {
        return file + ":" + (node.getStartMark().getLine() + 1);
    }

    IllegalArgumentException mistake(String what) {
        return new IllegalArgumentException(place() + ": " + what);
    }

    boolean isNull() {
        return node.getTag().equals(Tag.NULL);
    }

    boolean isMapping() {
        return node instanceof MappingNode;
    }

    boolean isList() {
        return node instanceof SequenceNode;
    }

    String text() {
        if (node instanceof ScalarNode scalar) {
            return scalar.getValue();
        }
        throw mistake("a single value is expected here. Put an array or JSON in quotes, as in '{1,2}'.");
    }

    List<Yaml> items() {
        if (node instanceof SequenceNode sequence) {
            return sequence.getValue().stream()
                    .map(item -> new Yaml(file, item))
                    .toList();
        }
        throw mistake("a list is expected here.");
    }

    SequencedMap<String, Yaml> entries() {
        if (!(node instanceof MappingNode mapping)) {
            throw mistake("names with values are expected here, as in {id: 1}.");
        }
        var entries = new LinkedHashMap<String, Yaml>();
        for (NodeTuple entry : mapping.getValue()) {
            var key = new Yaml(file, entry.getKeyNode());
            if (entries.put(key.text(), new Yaml(file, entry.getValueNode())) != null) {
                throw key.mistake(key.text() + " is there twice.");
            }
        }
        return entries;
    }

    Optional<Yaml> find(String key) {
        return Optional.ofNullable(entries().get(key)).filter(value -> !value.isNull());
    }

    Yaml get(String key) {
        return find(key).orElseThrow(() -> mistake(key + " is missing."));
    }

    /** A key that is misspelt would otherwise leave a test weaker than it looks. */
    Yaml allowing(String... keys) {
        entries().forEach((key, value) -> {
            if (!List.of(keys).contains(key)) {
                throw value.mistake("%s is not one of %s.".formatted(key, String.join(", ", keys)));
            }
        });
        return this;
    }
}
