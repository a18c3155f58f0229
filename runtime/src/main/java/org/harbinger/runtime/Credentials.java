package org.harbinger.runtime;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a process needs to prove who it is in one cluster, and to check its peers. Thread-safe.
 *
 * <p>Its folder holds {@code ca.pem}, and {@code server.pem} or {@code gateway.pem}; an {@link Issuer} writes them.
 * Peers are trusted for their certificate, not for their host name. The files may be replaced while the process runs.
 */
public final class Credentials {
    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final String PROTOCOL = "TLSv1.3";
    /** The store never leaves memory. The default type would spend much of a process's start on deriving keys to encrypt it. */
    private static final String KEY_STORE = "JKS";

    private record Texts(String trust, String holder) {}

    private record Loaded(Texts texts, TrustList trust, Identity identity, SslContext listening, SslContext dialling) {}

    private final Path folder;
    private final Role role;

    /** The server or gateway that this process is, once that is known. */
    private volatile @Nullable String ownName;

    private volatile Loaded loaded;
    private @Nullable Texts lastSeen;
    private @Nullable String lastProblem;

    private Credentials(Path folder, Role role, Texts texts) throws IOException {
        this.folder = folder;
        this.role = role;
        this.loaded = parse(texts);
    }

    /** Creates a new cluster's credentials in {@code folder}, readable by their owner only. Replaces none. */
    public static void create(Path folder) throws IOException {
        new Issuer(folder).create();
    }

    public static boolean existIn(Path folder) {
        return Files.exists(folder.resolve(TrustList.FILE));
    }

    /** Reads the credentials for {@code role}, and checks that they belong together. */
    public static Credentials load(Path folder, Role role) throws IOException {
        return new Credentials(folder, role, read(folder, role));
    }

    /** The credentials of a new cluster that lives within this process. They are in no file, so nobody else can reach it. */
    public static Map<Role, Credentials> createInMemory() throws IOException {
        Authority authority = Authority.create("in-memory");
        String trust = Pem.of(authority.certificate()).text();
        Map<Role, Credentials> byRole = new EnumMap<>(Role.class);
        for (Role role : Role.values()) {
            String holder = authority.issue(new Identity(role, null)).text();
            byRole.put(role, new Credentials(Path.of("(memory)"), role, new Texts(trust, holder)));
        }
        return byRole;
    }

    /** Reads the credentials of the server or gateway called {@code name}, and refuses another's. */
    public static Credentials load(Path folder, Role role, String name) throws IOException {
        Credentials credentials = load(folder, role);
        if (!credentials.loaded.identity.mayBe(name)) {
            throw new IOException(
                    credentials.holderFile() + " belongs to " + credentials.loaded.identity + ", not to " + name);
        }
        credentials.ownName = name;
        return credentials;
    }

    /** The file in a credentials folder that holds the certificate and private key of {@code role}. */
    public static String fileOf(Role role) {
        return role.name().toLowerCase(Locale.ROOT) + ".pem";
    }

    /** A name that is the same for all credentials of one cluster, and for no other's. */
    public String clusterId() {
        return loaded.trust.clusterId();
    }

    /** Text that only the holder of this process's private key knows. Changing a copy's line endings keeps it. */
    public String secret() {
        return loaded.texts.holder.replaceAll("\\s", "");
    }

    /** Starts a thread that takes up replaced files until the process ends. */
    public Credentials watched() {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("credentials", true))
                .scheduleWithFixedDelay(this::reload, 1, 1, TimeUnit.SECONDS);
        return this;
    }

    /**
     * Takes up files that were replaced, once two calls in a row have found the same: a copy may be under way. Files
     * that cannot be used are reported once, and change nothing. Blocks.
     */
    synchronized void reload() {
        try {
            Texts found = read(folder, role);
            boolean settled = found.equals(lastSeen);
            lastSeen = found;
            if (settled && !found.equals(loaded.texts)) {
                Loaded fresh = parse(found);
                String name = ownName != null ? ownName : loaded.identity.name();
                if (!fresh.trust.clusterId().equals(clusterId()) || (name != null && !fresh.identity.mayBe(name))) {
                    throw new IOException("they belong to another cluster, server or gateway");
                }
                TrustList trust = fresh.trust.keepingRevocationsOf(loaded.trust);
                if (!trust.equals(fresh.trust)) {
                    LOG.warn(
                            "{} is old or cut off. The revocations that it lacks hold only until a restart; copy the newest there",
                            folder.resolve(TrustList.FILE));
                }
                loaded = new Loaded(found, trust, fresh.identity, fresh.listening, fresh.dialling);
                lastProblem = null;
                LOG.info("Took up the new credentials in {}", folder);
            }
        } catch (IOException unusable) {
            if (!unusable.toString().equals(lastProblem)) {
                LOG.warn("Keeping the credentials in use, not those in {}: {}", folder, unusable.getMessage());
            }
            lastProblem = unusable.toString();
        }
    }

    TrustList trust() {
        return loaded.trust;
    }

    SslContext listening() {
        return loaded.listening;
    }

    SslContext dialling() {
        return loaded.dialling;
    }

    private Path holderFile() {
        return folder.resolve(fileOf(role));
    }

    private static Texts read(Path folder, Role role) throws IOException {
        return new Texts(Pem.textOf(folder.resolve(TrustList.FILE)), Pem.textOf(folder.resolve(fileOf(role))));
    }

    private Loaded parse(Texts texts) throws IOException {
        TrustList trust = TrustList.of(Pem.parse(folder.resolve(TrustList.FILE), texts.trust));
        Pem holder = Pem.parse(holderFile(), texts.holder);
        X509Certificate certificate = holder.certificate();
        Identity identity = Identity.of(certificate);
        require(identity.role() == role, "holds the certificate of another role");
        require(trust.hasSigned(certificate), "is not from the same cluster as ca.pem, or its authority is retired");
        require(!trust.isRevoked(certificate), "is revoked; get another from `harbinger credentials issue`");
        require(!holder.keys().isEmpty(), "holds no usable private key");
        PrivateKey key = holder.keys().getFirst();
        require(isKeyOf(certificate, key), "holds a private key that is not its certificate's");
        SslContext listening = SslContextBuilder.forServer(key, certificate)
                .keyStoreType(KEY_STORE)
                .trustManager(trust.authorities())
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(PROTOCOL)
                .build();
        SslContext dialling = SslContextBuilder.forClient()
                .keyStoreType(KEY_STORE)
                .keyManager(key, certificate)
                .trustManager(trust.authorities())
                .endpointIdentificationAlgorithm(null)
                .protocols(PROTOCOL)
                .build();
        return new Loaded(texts, trust, identity, listening, dialling);
    }

    private static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
        try {
            Signature signature = Signature.getInstance("SHA256withECDSA");
            signature.initSign(key);
            byte[] ofNothing = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(ofNothing);
        } catch (GeneralSecurityException unusable) {
            return false;
        }
    }

    private void require(boolean holds, String otherwise) throws IOException {
        if (!holds) {
            throw new IOException(holderFile() + " " + otherwise);
        }
    }
}
