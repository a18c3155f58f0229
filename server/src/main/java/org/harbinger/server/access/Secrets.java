package org.harbinger.server.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;

/** Tokens and keys. Each holds 256 random bits, so a plain hash is enough to store in its place. */
public final class Secrets {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Pattern FORM = Pattern.compile("[!-~]{32,256}");
    private static final String KEY_PREFIX = "hbk_";

    private Secrets() {}

    /** The prefix lets people, and secret scanners, tell what they have found. */
    public static String newOperatorToken() {
        return generate("hbo_");
    }

    public static String newApiKey() {
        return generate(KEY_PREFIX);
    }

    public static boolean looksLikeApiKey(String secret) {
        return secret.startsWith(KEY_PREFIX);
    }

    private static String generate(String prefix) {
        byte[] bits = new byte[32];
        RANDOM.nextBytes(bits);
        return prefix + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
    }

    /** Refuses a token that a person chose and that is too short to be safe, or cannot go in a header. */
    public static String requireUsable(String parameter, String secret) {
        Refusal.require(
                FORM.matcher(secret).matches(), parameter, "must be 32 to 256 ASCII characters, with no spaces");
        return secret;
    }

    public static String hash(String secret) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
