package org.harbinger.lab.plain;

import org.harbinger.wire.Format;

/** How searches travel to real servers. */
public record Sending(Client client, Format format, boolean gzip, int threads) {
    public enum Client {
        JAVA,
        /** HTTP/1.1 to a random server, once. While every connection is busy, requests queue for one. */
        PLAIN,
        /** As {@link #PLAIN}, but to a server that holds the place, once a reply has named some. */
        PLAIN_ROUTED,
        /** As {@link #PLAIN}, but a request that finds every connection busy fails, as at a proxy with no queue. */
        PLAIN_UNQUEUED
    }

    public static Sending throughJavaClient(Format format, int threads) {
        return new Sending(Client.JAVA, format, false, threads);
    }
}
