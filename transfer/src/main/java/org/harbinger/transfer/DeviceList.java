package org.harbinger.transfer;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Refusal;

/** Reads each device's {@code id} and {@code url} as an import would, so that one file gives both the same ids. */
public final class DeviceList {
    private static final List<String> SCHEMES = List.of("coap", "http", "https");

    private DeviceList() {}

    /** Refuses the whole file, naming the line and the cause, if any row is wrong. */
    public static Map<String, URI> read(Source source) throws IOException {
        Map<String, URI> devices = new HashMap<>();
        source.read(List.of(Column.ID, Column.URL), List.of(), row -> {
            try {
                row.requireSound();
                String id = row.text(Column.ID);
                Refusal.require(devices.put(id, address(row.text(Column.URL))) == null, "id", id + " is repeated");
            } catch (Refusal flaw) {
                throw new BadFile(row.line(), String.valueOf(flaw.getMessage()));
            }
        });
        return devices;
    }

    private static URI address(String text) {
        String cure = "must be like coap://host/path or http://host/path";
        try {
            URI url = new URI(text);
            boolean usable = url.getHost() != null
                    && SCHEMES.contains(String.valueOf(url.getScheme()))
                    && url.getPort() <= 65_535;
            Refusal.require(usable, "url", cure);
            return url;
        } catch (URISyntaxException _) {
            throw Refusal.invalid("url", cure);
        }
    }
}
