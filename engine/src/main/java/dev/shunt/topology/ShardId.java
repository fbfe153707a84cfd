package dev.shunt.topology;

/** One slice of every store: the unit of placement, of replication and of single-threaded work. */
public record ShardId(int number) implements Comparable<ShardId> {
    @Override
    public int compareTo(ShardId other) {
        return Integer.compare(number, other.number);
    }

    @Override
    public String toString() {
        return "shard-" + number;
    }
}
