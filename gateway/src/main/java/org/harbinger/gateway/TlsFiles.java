package org.harbinger.gateway;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files with which the gateway connects to a broker, a feed or a device.
 *
 * @param trusted the authorities to trust; null for those that the JVM does
 * @param certificate the gateway's own, if the other side asks for one
 * @param key that certificate's; null if it is in the same file
 */
public record TlsFiles(
        @Nullable Path trusted,
        @Nullable Path certificate,
        @Nullable Path key) {
    public static final TlsFiles NONE = new TlsFiles(null, null, null);

    private static final char[] NO_PASSWORD = {};

    public static TlsFiles trusting(@Nullable Path trusted) {
        return new TlsFiles(trusted, null, null);
    }

    public TrustManagerFactory trustManagers() throws IOException {
        try {
            KeyStore store = null;
            if (trusted != null) {
                store = emptyStore();
                for (Certificate authority : certificatesIn(trusted)) {
                    store.setCertificateEntry("authority " + store.size(), authority);
                }
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory;
        } catch (GeneralSecurityException e) {
            throw new IOException(trusted + " cannot be used: " + e.getMessage(), e);
        }
    }

    public KeyManagerFactory keyManagers() throws IOException {
        try {
            KeyStore store = emptyStore();
            if (certificate != null) {
                Certificate[] chain = certificatesIn(certificate).toArray(Certificate[]::new);
                store.setKeyEntry("own", keyIn(key == null ? certificate : key), NO_PASSWORD, chain);
            }
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, NO_PASSWORD);
            return factory;
        } catch (GeneralSecurityException e) {
            throw new IOException(certificate + " cannot be used: " + e.getMessage(), e);
        }
    }

    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        return store;
    }

    private static List<Certificate> certificatesIn(Path file) throws GeneralSecurityException, IOException {
        List<Certificate> certificates = new ArrayList<>();
        for (Object block : blocksIn(file)) {
            if (block instanceof X509CertificateHolder holder) {
                certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
            }
        }
        if (certificates.isEmpty()) {
            throw new IOException(file + " holds no certificate in PEM form");
        }
        return certificates;
    }

    /** Brokers hand out keys in PKCS #8, and in the older forms for RSA and EC that the JDK cannot read. */
    private static PrivateKey keyIn(Path file) throws IOException {
        for (Object block : blocksIn(file)) {
            if ((block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block) instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
        }
        throw new IOException(file + " holds no private key in PEM form, or only one that needs a passphrase");
    }

    private static List<Object> blocksIn(Path file) throws IOException {
        String text = Files.readString(file, StandardCharsets.ISO_8859_1);
        List<Object> blocks = new ArrayList<>();
        // A byte-order mark would hide the first block.
        try (PEMParser parser = new PEMParser(new StringReader(text.substring(Math.max(0, text.indexOf("-----")))))) {
            for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
                blocks.add(block);
            }
        } catch (IOException | DecoderException malformed) {
            throw new IOException(file + " is not a whole PEM file: " + malformed.getMessage(), malformed);
        }
        return blocks;
    }
}
