package org.harbinger.api;

/** A gateway, its {@code host:port} and the reads a second that it can relay. A paused one is sent no probes. */
public record Gateway(String id, String address, double readsPerSecond, boolean paused) {
    public Gateway {
        Names.requireId("gateway", id);
        Names.requireText("address", address);
        Refusal.require(address.matches("\\S+:\\d{1,5}"), "address", "must be host:port");
        int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
        Refusal.require(port >= 1 && port <= 65_535, "address", "needs a port from 1 to 65535");
        Refusal.require(readsPerSecond > 0 && Double.isFinite(readsPerSecond), "reads_per_s", "must be above 0");
    }
}
