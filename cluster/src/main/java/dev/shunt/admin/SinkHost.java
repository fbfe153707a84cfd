package dev.shunt.admin;

import java.util.List;

/** Runs the ledger's sinks on this node, for as long as it coordinates. No method blocks. */
public interface SinkHost {
    /** For the simulation, which has no broker. */
    SinkHost NONE = new SinkHost() {
        @Override
        public void review() {}

        @Override
        public void stop() {}

        @Override
        public List<SinkStatus> status() {
            return List.of();
        }
    };

    /** Starts and stops sinks, so that those run which are declared. */
    void review();

    /** Whoever runs them next fences them. */
    void stop();

    List<SinkStatus> status();
}
