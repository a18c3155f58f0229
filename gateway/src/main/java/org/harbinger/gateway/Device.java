package org.harbinger.gateway;

import java.net.URI;
import java.util.List;

/**
 * A row of the device list: where a device is asked, and how its reply is read.
 *
 * @param headers go with each HTTP request
 * @param sharedName the sensor's {@code device}; empty if it has a battery to itself
 */
public record Device(URI url, ReplyFormat format, List<Header> headers, String sharedName) {
    /** Throws an {@link IllegalArgumentException} for the operator if no request could be sent to the URL, or no reply dated. */
    public Device {
        Object _ = url.getScheme().equals(Lwm2mUrl.SCHEME) ? Lwm2mUrl.of(url) : new Authority(url);
        if (format.valuePath() != null && format.timePath() == null && !format.measuresOnRequest()) {
            throw new IllegalArgumentException(
                    "value_path needs a time_path, or measures_on_request if the device takes a new reading for each request");
        }
        headers = List.copyOf(headers);
        if (!headers.isEmpty() && !url.getScheme().startsWith("http")) {
            throw new IllegalArgumentException("http_header cannot be sent over CoAP");
        }
    }

    public Device(URI url, ReplyFormat format) {
        this(url, format, List.of(), "");
    }

    boolean sharesBatteryWith(Device other) {
        return !sharedName.isEmpty() && sharedName.equals(other.sharedName);
    }

    /** For two rows at one URL. A header or a login may choose what is answered, so a reply holds only for rows that would ask alike. */
    boolean asksAs(Device other) {
        return headers.equals(other.headers)
                && (isLwm2m() || new Authority(url).authorization().equals(new Authority(other.url).authorization()));
    }

    public boolean isLwm2m() {
        return url.getScheme().equals(Lwm2mUrl.SCHEME);
    }

    boolean isCoap() {
        return url.getScheme().equals("coap");
    }
}
