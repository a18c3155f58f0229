package org.harbinger.gateway;

import java.net.URI;

/** A row of the device list: where a device is asked, and how its reply is read. */
public record Device(URI url, ReplyFormat format) {
    /** Throws an {@link IllegalArgumentException} for the operator if no request could be sent to the URL. */
    public Device {
        var _ = new Authority(url);
    }
}
