package org.harbinger.runtime;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Locale;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * What a process needs to prove its role in one cluster, and to check its peers'.
 *
 * <p>A credentials folder holds {@code ca.pem}, {@code server.pem} and {@code gateway.pem}. A machine needs the first
 * and the one for its role. Peers are trusted for their certificate's issuer and role, not for their host name.
 */
public final class Credentials {
    private static final String AUTHORITY_FILE = "ca.pem";
    private static final String PROTOCOL = "TLSv1.3";

    private final String clusterId;
    private final SslContext listening;
    private final SslContext dialling;

    private Credentials(X509Certificate authority, File holder) throws IOException {
        this.clusterId = authority.getSubjectX500Principal().getName().substring("CN=".length());
        this.listening = SslContextBuilder.forServer(holder, holder)
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(PROTOCOL)
                .build();
        this.dialling = SslContextBuilder.forClient()
                .keyManager(holder, holder)
                .trustManager(authority)
                .endpointIdentificationAlgorithm(null)
                .protocols(PROTOCOL)
                .build();
    }

    /** Creates a new cluster's credentials in {@code folder}, readable by their owner only. Replaces none. */
    public static void create(Path folder) throws IOException {
        if (existIn(folder)) {
            throw new IOException(folder + " already holds a cluster's credentials");
        }
        PrivateFiles.createFolder(folder);
        Authority authority = new Authority();
        for (Role role : Role.values()) {
            PrivateFiles.write(folder.resolve(fileOf(role)), authority.issue(role));
        }
        PrivateFiles.write(folder.resolve(AUTHORITY_FILE), authority.certificate());
    }

    public static boolean existIn(Path folder) {
        return Files.exists(folder.resolve(AUTHORITY_FILE));
    }

    /** Reads the credentials for {@code role}, and checks that they belong together. */
    public static Credentials load(Path folder, Role role) throws IOException {
        Path holderFile = folder.resolve(fileOf(role));
        X509Certificate authority = readCertificate(folder.resolve(AUTHORITY_FILE));
        X509Certificate holder = readCertificate(holderFile);
        if (roleOf(holder.getSubjectX500Principal()) != role) {
            throw new IOException(holderFile + " holds the certificate of another role");
        }
        try {
            holder.verify(authority.getPublicKey());
            return new Credentials(authority, holderFile.toFile());
        } catch (GeneralSecurityException foreign) {
            throw new IOException(
                    holderFile + " is not from the same cluster as " + AUTHORITY_FILE + " beside it", foreign);
        } catch (IllegalArgumentException keyless) {
            throw new IOException(holderFile + " holds no usable private key", keyless);
        }
    }

    /** A name that is the same for all credentials of one cluster, and for no other's. */
    public String clusterId() {
        return clusterId;
    }

    SslContext listening() {
        return listening;
    }

    SslContext dialling() {
        return dialling;
    }

    static String subjectOf(Role role) {
        return "CN=harbinger-" + role.name().toLowerCase(Locale.ROOT);
    }

    static Role roleOf(Principal subject) throws SSLPeerUnverifiedException {
        for (Role role : Role.values()) {
            if (subjectOf(role).equals(subject.getName())) {
                return role;
            }
        }
        throw new SSLPeerUnverifiedException(subject + " is the certificate of neither a server nor a gateway");
    }

    /** The file in a credentials folder that holds the certificate and private key of {@code role}. */
    public static String fileOf(Role role) {
        return role.name().toLowerCase(Locale.ROOT) + ".pem";
    }

    private static X509Certificate readCertificate(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IOException(file + " is missing: copy it from the folder that `harbinger init` created");
        }
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        } catch (GeneralSecurityException malformed) {
            throw new IOException(file + " is not a PEM certificate", malformed);
        }
    }
}
