package org.harbinger.runtime;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Whom a certificate is for. Its subject gives the role, and its one alternative name gives the name.
 *
 * @param name the server's name or the gateway's id; null for the certificate that any process of the role may share
 */
public record Identity(Role role, @Nullable String name) {
    private static final String NAME_PREFIX = "urn:harbinger:";

    static Identity of(X509Certificate holder) throws SSLPeerUnverifiedException {
        String subject = holder.getSubjectX500Principal().getName();
        for (Role role : Role.values()) {
            if (new Identity(role, null).subject().equals(subject)) {
                return new Identity(role, nameIn(holder));
            }
        }
        throw new SSLPeerUnverifiedException(subject + " is the certificate of neither a server nor a gateway");
    }

    /** Whether the holder may act as the server or gateway called {@code wanted}. */
    public boolean mayBe(String wanted) {
        return name == null || name.equals(wanted);
    }

    boolean mayActAs(Identity wanted) {
        return role == wanted.role && (wanted.name == null || mayBe(wanted.name));
    }

    @Override
    public String toString() {
        return name == null ? "any " + roleWord() : roleWord() + " " + name;
    }

    String subject() {
        return "CN=harbinger-" + roleWord();
    }

    @Nullable
    String alternativeName() {
        return name == null ? null : NAME_PREFIX + URLEncoder.encode(name, StandardCharsets.UTF_8);
    }

    private String roleWord() {
        return role.name().toLowerCase(Locale.ROOT);
    }

    private static @Nullable String nameIn(X509Certificate holder) throws SSLPeerUnverifiedException {
        try {
            Collection<List<?>> names = Objects.requireNonNullElse(holder.getSubjectAlternativeNames(), List.of());
            return names.stream()
                    .map(name -> name.get(1).toString().replace(NAME_PREFIX, ""))
                    .map(name -> URLDecoder.decode(name, StandardCharsets.UTF_8))
                    .findFirst()
                    .orElse(null);
        } catch (CertificateParsingException malformed) {
            throw new SSLPeerUnverifiedException("the certificate's name is malformed: " + malformed.getMessage());
        }
    }
}
