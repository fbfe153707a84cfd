package dev.shunt.sources.compare;

import java.util.List;
import java.util.Optional;

/**
 * Where the origin's log ended at some moment, and so after all that earlier queries have seen.
 *
 * @param transactions written as Debezium's ids, the last that each of the log's numberings can have reached
 */
public record LogEnd(List<String> transactions, Optional<InBinlog> binlog) {
    public record InBinlog(String server, BinlogPlace place) {}
}
