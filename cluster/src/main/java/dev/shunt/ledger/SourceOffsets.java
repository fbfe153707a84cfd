package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.SourceOffset;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Each source offset as it has stood at every commit point since the checkpoint, so that a backup gets those of its own. */
final class SourceOffsets {
    /** The source offset was in force from this point until its next move. */
    record Move(CommitPoint point, SourceOffset sourceOffset) {}

    private final Map<String, NavigableMap<CommitPoint, SourceOffset>> moves = new TreeMap<>();

    SourceOffsets(List<Move> saved) {
        saved.forEach(move -> move(move.point, move.sourceOffset));
    }

    List<Move> save() {
        return moves.values().stream()
                .flatMap(history -> history.entrySet().stream())
                .map(move -> new Move(move.getKey(), move.getValue()))
                .toList();
    }

    boolean isNext(SourceOffset sourceOffset) {
        NavigableMap<CommitPoint, SourceOffset> history = moves.get(sourceOffset.name());
        return sourceOffset.version()
                == (history == null ? 0 : history.lastEntry().getValue().version()) + 1;
    }

    /** Empty text if there is none of that name. */
    String latestText(String name) {
        return moves.containsKey(name) ? moves.get(name).lastEntry().getValue().text() : "";
    }

    /** A move without rows has the point of the write before it. It is as true of that point, so it replaces the last. */
    void move(CommitPoint point, SourceOffset sourceOffset) {
        moves.computeIfAbsent(sourceOffset.name(), _ -> new TreeMap<>()).put(point, sourceOffset);
    }

    void replaceAll(CommitPoint point, List<SourceOffset> sourceOffsets) {
        moves.clear();
        sourceOffsets.forEach(sourceOffset -> move(point, sourceOffset));
    }

    List<SourceOffset> at(CommitPoint point) {
        return moves.values().stream()
                .flatMap(history -> Stream.ofNullable(history.floorEntry(point)))
                .map(Map.Entry::getValue)
                .toList();
    }

    void forgetBefore(CommitPoint point) {
        for (NavigableMap<CommitPoint, SourceOffset> history : moves.values()) {
            Optional.ofNullable(history.floorKey(point))
                    .ifPresent(inForce -> history.headMap(inForce).clear());
        }
    }
}
