package org.harbinger.gateway;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The tokens of observations. Whoever knows one can forge its reports, yet it must be the same after a restart. */
final class Tokens {
    static final int BYTES = 8;

    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    Tokens(String secret) {
        key = new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), ALGORITHM);
    }

    byte[] of(String sensor, URI device) {
        return hash(nameOf(sensor, device));
    }

    /** Changes with the token and with where it is sent from, gives neither away, and is never 0. */
    long endpoint(String sensor, URI device, InetSocketAddress source) {
        String from = source.getAddress().getHostAddress() + " " + source.getPort() + "\n";
        return ByteBuffer.wrap(hash(nameOf(from + sensor, device))).getLong() | 1;
    }

    /** Keeps a device's message ids from being read off the clock, and outlasts a restart. */
    int idOffset(InetSocketAddress device) {
        String name = device.getAddress().getHostAddress() + "\n" + device.getPort();
        return ByteBuffer.wrap(hash(name.getBytes(StandardCharsets.UTF_8))).getInt();
    }

    private byte[] hash(byte[] name) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return Arrays.copyOf(mac.doFinal(name), BYTES);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, impossible);
        }
    }

    /** The token under which earlier releases armed a device. It is only ever cancelled. */
    static byte[] unkeyed(String sensor, URI device) {
        UUID name = UUID.nameUUIDFromBytes(nameOf(sensor, device));
        return ByteBuffer.allocate(BYTES)
                .putLong(name.getMostSignificantBits() ^ name.getLeastSignificantBits())
                .array();
    }

    private static byte[] nameOf(String sensor, URI device) {
        return (sensor + " " + device).getBytes(StandardCharsets.UTF_8);
    }
}
