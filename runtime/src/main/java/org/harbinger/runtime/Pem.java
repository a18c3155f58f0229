package org.harbinger.runtime;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** What one file of a credentials folder holds, in the text form of RFC 7468. It has at least one certificate. */
record Pem(List<X509Certificate> certificates, List<X509CRL> revocations, List<PrivateKey> keys) {
    private static final String CERTIFICATE = "CERTIFICATE";
    private static final String REVOCATIONS = "X509 CRL";
    private static final String KEY = "PRIVATE KEY";

    static Pem of(X509Certificate certificate, PrivateKey... keys) {
        return new Pem(List.of(certificate), List.of(), List.of(keys));
    }

    static String textOf(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IOException(file + " is missing: copy it from the folder that `harbinger init` created");
        }
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
    }

    static Pem read(Path file) throws IOException {
        return parse(file, textOf(file));
    }

    /** {@code file} only names the text in an error. */
    static Pem parse(Path file, String text) throws IOException {
        Pem pem = new Pem(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        try (PemReader reader = new PemReader(new StringReader(text))) {
            CertificateFactory x509 = CertificateFactory.getInstance("X.509");
            for (PemObject block = reader.readPemObject(); block != null; block = reader.readPemObject()) {
                var der = new ByteArrayInputStream(block.getContent());
                switch (block.getType()) {
                    case CERTIFICATE -> pem.certificates.add((X509Certificate) x509.generateCertificate(der));
                    case REVOCATIONS -> pem.revocations.add((X509CRL) x509.generateCRL(der));
                    case KEY ->
                        pem.keys.add(KeyFactory.getInstance("EC")
                                .generatePrivate(new PKCS8EncodedKeySpec(block.getContent())));
                    default -> throw new IOException("it holds a " + block.getType());
                }
            }
        } catch (GeneralSecurityException | IOException | DecoderException malformed) {
            throw new IOException(file + " is not a whole PEM file: " + malformed.getMessage(), malformed);
        }
        if (pem.certificates.isEmpty()) {
            throw new IOException(file + " is not a PEM certificate");
        }
        return pem;
    }

    X509Certificate certificate() {
        return certificates.getFirst();
    }

    /** Replaces {@code file}, which only its owner may then read. */
    void write(Path file) throws IOException {
        PrivateFiles.write(file, text());
    }

    String text() throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            // These come first, so that a copy which is cut off has no certificate without them.
            for (X509CRL list : revocations) {
                writer.writeObject(new PemObject(REVOCATIONS, list.getEncoded()));
            }
            for (X509Certificate certificate : certificates) {
                writer.writeObject(new PemObject(CERTIFICATE, certificate.getEncoded()));
            }
            for (PrivateKey key : keys) {
                writer.writeObject(new PemObject(KEY, key.getEncoded()));
            }
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("what was decoded can be encoded", impossible);
        }
        return text.toString();
    }
}
