package org.harbinger.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How a process's open files are shared out. What nobody may take is left for the log, snapshots and peers. */
public final class Descriptors {
    private static final long LIMIT =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? system.getMaxFileDescriptorCount()
                    : Long.MAX_VALUE;

    private Descriptors() {}

    public static long forClients() {
        return LIMIT / 4 * 3;
    }

    /** For the connections to one port that have yet to show a certificate. */
    static long forStrangers() {
        return LIMIT / 16;
    }
}
