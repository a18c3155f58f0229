package org.harbinger.api;

/**
 * A gateway, its {@code host:port} and the reads a second that it can relay. A paused one is sent no probes. Nor is one with an empty
 * address, which stands for a source that only pushes readings.
 */
public record Gateway(String id, String address, double readsPerSecond, boolean paused) {
    public Gateway {
        Names.requireId("gateway", id);
        Names.requireText("address", address);
        if (address.isEmpty()) {
            Refusal.require(readsPerSecond == 0, "address", "is required with reads_per_s");
        } else {
            requireRelay(address, readsPerSecond);
        }
    }

    public static Gateway pushOnly(String id) {
        return new Gateway(id, "", 0, false);
    }

    /** Whether it has an address, at which it takes probes. */
    public boolean relays() {
        return !address.isEmpty();
    }

    private static void requireRelay(String address, double readsPerSecond) {
        Refusal.require(address.matches("\\S+:\\d{1,5}"), "address", "must be host:port");
        int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
        Refusal.require(port >= 1 && port <= 65_535, "address", "needs a port from 1 to 65535");
        Refusal.require(readsPerSecond > 0 && Double.isFinite(readsPerSecond), "reads_per_s", "must be above 0");
    }
}
