package dev.shunt.topology;

public record NodeId(int number) implements Comparable<NodeId> {
    @Override
    public int compareTo(NodeId other) {
        return Integer.compare(number, other.number);
    }

    @Override
    public String toString() {
        return "node-" + number;
    }
}
