package org.harbinger.gateway;

import java.net.URI;

/** A row of the device list: where a device is asked, and how its reply is read. */
public record Device(URI url, ReplyFormat format) {}
