package org.harbinger.server.access;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Role;

/**
 * Lets whoever holds this server's private key stand in, here, for an operator whose token is lost. That grants nothing new,
 * since the key already lets them join as a server. Thread-safe.
 *
 * <p>Anyone may ask for the challenge, an HMAC of the current token's hash under that key. The stand-in is an HMAC of
 * the challenge. So the key never travels, and a stand-in that was overheard dies with the token that it replaces.
 */
public final class StandInToken {
    private static final String ALGORITHM = "HmacSHA256";

    private final Credentials credentials;

    public StandInToken(Credentials credentials) {
        this.credentials = credentials;
    }

    public static StandInToken load(Path folder) throws IOException {
        return new StandInToken(Credentials.load(folder, Role.SERVER));
    }

    public String challenge(String tokenHash) {
        return sign("challenge " + tokenHash);
    }

    /** A token that works until the one that {@code challenge} came from is replaced. */
    public String answer(String challenge) {
        return sign("answer " + challenge);
    }

    private String sign(String text) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(credentials.secret().getBytes(StandardCharsets.UTF_8), ALGORITHM));
            return HexFormat.of().formatHex(mac.doFinal(text.getBytes(StandardCharsets.UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }
}
