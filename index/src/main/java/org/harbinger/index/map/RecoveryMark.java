package org.harbinger.index.map;

import java.io.IOException;

/**
 * A place outside the data folder for the last forced recovery that a server has been part of. It alone shows that the folder
 * has been put back from a copy made before that. Its methods may block.
 */
public interface RecoveryMark {
    /** For a server that has no such place. */
    RecoveryMark NONE = new RecoveryMark() {
        @Override
        public Recovered read() {
            return Recovered.NEVER;
        }

        @Override
        public void write(Recovered last) {}
    };

    record Recovered(long clusterId, long epoch) {
        public static final Recovered NEVER = new Recovered(0, 0);
    }

    /** {@link Recovered#NEVER} if there is no mark that can be read. */
    Recovered read();

    /** Returns once it is durable. */
    void write(Recovered last) throws IOException;
}
