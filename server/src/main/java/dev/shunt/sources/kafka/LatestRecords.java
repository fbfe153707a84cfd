package dev.shunt.sources.kafka;

import dev.shunt.database.ScratchMap;
import dev.shunt.value.RowCodec;
import java.util.Comparator;

/**
 * Finds each key's latest record, in whatever order a topic's partitions are read. A key moves to another partition when the topic gets
 * more of them. Its records are then ordered by the origin's log or, if either is not from that, by when they were sent.
 */
final class LatestRecords implements AutoCloseable {
    /** How a record stands to the latest of its key so far. */
    enum Rank {
        /** It is the first, or follows that in its partition. */
        NEXT,
        LATER,
        EARLIER
    }

    /**
     * @param log null unless it is a change from the origin's log
     * @param writtenMillis 0 unless it has a GTID
     */
    private record Place(long partition, String log, long commit, long change, long sentMillis, long writtenMillis) {
        private static final Comparator<Place> IN_THE_LOG = Comparator.comparingLong(Place::commit)
                .thenComparingLong(Place::change)
                .thenComparingLong(Place::sentMillis);

        static Place of(Change change) {
            int partition = change.record().partition();
            if (!(change.kind() instanceof Change.Logged logged)) {
                return new Place(partition, null, 0, 0, change.sentMillis(), 0);
            }
            // A row's lock puts its changes in the order of their own LSNs.
            long commit = change.source().has("lsn") ? 0 : logged.point().number();
            return new Place(
                    partition,
                    logged.point().stream(),
                    commit,
                    logged.place(),
                    change.sentMillis(),
                    change.source().hasNonNull("gtid") ? change.writtenMillis() : 0);
        }

        static Place decode(byte[] bytes) {
            Object[] parts = RowCodec.decode(bytes);
            return new Place(
                    (Long) parts[0], (String) parts[1], (Long) parts[2], (Long) parts[3], (Long) parts[4], (Long)
                            parts[5]);
        }

        byte[] encode() {
            return RowCodec.encode(new Object[] {partition, log, commit, change, sentMillis, writtenMillis});
        }

        /** See {@link LogPoints}. */
        private boolean isFromAnotherBlockAfter(Place other) {
            return other.commit - commit > LogPoint.FAR
                    && writtenMillis > other.writtenMillis
                    && sentMillis > other.sentMillis;
        }

        Rank against(Place other) {
            if (partition == other.partition) {
                return Rank.NEXT;
            }
            int order = log != null
                            && log.equals(other.log)
                            && !isFromAnotherBlockAfter(other)
                            && !other.isFromAnotherBlockAfter(this)
                    ? IN_THE_LOG.compare(this, other)
                    : Long.compare(sentMillis, other.sentMillis);
            return order < 0 ? Rank.EARLIER : Rank.LATER;
        }
    }

    private final ScratchMap places;

    LatestRecords(ScratchMap scratch) {
        places = scratch;
    }

    /** Unless it is {@link Rank#EARLIER}, it is the latest from now on. */
    Rank offer(byte[] key, Change change) {
        Place place = Place.of(change);
        byte[] known = places.get(key);
        Rank rank = known == null ? Rank.NEXT : place.against(Place.decode(known));
        if (rank != Rank.EARLIER) {
            places.put(key, place.encode());
        }
        return rank;
    }

    @Override
    public void close() {
        places.close();
    }
}
