package org.harbinger.runtime;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A new cluster's certificate authority. Its key is never stored, so it cannot leak. */
final class Authority {
    // Certificates outlast any error of a wall clock: a clock jump must not partition the cluster.
    private static final Instant VALID_FROM = Instant.EPOCH;
    private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");
    private static final int SERIAL_BITS = 127;

    private final SecureRandom random = new SecureRandom();
    private final X500Name name = new X500Name("CN=harbinger-" + UUID.randomUUID());
    private final KeyPair keys = newKeys();

    /** The authority's own certificate, as PEM. */
    String certificate() throws IOException {
        return sign(draft(name, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** A certificate and its private key, as PEM. Only a server's may open connections; a gateway's just accepts them. */
    String issue(Role role) throws IOException {
        KeyPair holder = newKeys();
        KeyPurposeId[] purposes = role == Role.SERVER
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth};
        String certificate = sign(draft(new X500Name(Credentials.subjectOf(role)), holder.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, true, new ExtendedKeyUsage(purposes)));
        return certificate + pem("PRIVATE KEY", holder.getPrivate().getEncoded());
    }

    private X509v3CertificateBuilder draft(X500Name subject, PublicKey key) {
        BigInteger serial = new BigInteger(SERIAL_BITS, random);
        return new JcaX509v3CertificateBuilder(
                name, serial, Date.from(VALID_FROM), Date.from(VALID_UNTIL), subject, key);
    }

    private String sign(X509v3CertificateBuilder draft) throws IOException {
        try {
            var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
            return pem("CERTIFICATE", draft.build(signer).getEncoded());
        } catch (OperatorCreationException failure) {
            throw new IllegalStateException("this JDK cannot sign with ECDSA", failure);
        }
    }

    private static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("this JDK cannot make P-256 keys", failure);
        }
    }

    private static String pem(String type, byte[] der) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, der));
        }
        return text.toString();
    }
}
