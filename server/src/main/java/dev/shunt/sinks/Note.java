package dev.shunt.sinks;

import java.util.List;
import java.util.Optional;

/**
 * What a sink commits with its records: whose the topic is, and how far that sink has come.
 *
 * @param form names all that decides which records the changes become, the cluster included
 * @param mark absent while the topic is made equal to a snapshot
 * @param records those of the next position that are in the topic too
 * @param claim absent if a release of feature level 4 wrote it
 * @param ends see {@link PartitionEnds#forANote}. Absent likewise
 */
record Note(String form, Optional<String> mark, long records, Optional<Claim> claim, Optional<List<Long>> ends) {
    /**
     * @param partitions how many the keys are spread over. It stays when the topic gets more, as a key's tombstone must follow its value
     * @param atMillis when the sink took the topic
     */
    record Claim(String graphId, String sink, String topicId, int partitions, long atMillis) {}
}
