package org.harbinger.runtime;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CRLConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate authority with its private key. It signs certificates and revocation lists (RFC 5280). */
record Authority(X509Certificate certificate, PrivateKey key) {
    // Certificates outlast any error of a wall clock: a clock jump must not partition the cluster.
    private static final Instant VALID_FROM = Instant.EPOCH;
    private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");
    private static final int SERIAL_BITS = 127;

    static Authority create(String clusterId) throws IOException {
        KeyPair keys = newKeys();
        X500Principal name = new X500Principal("CN=" + clusterId + ",OU=" + UUID.randomUUID());
        X509v3CertificateBuilder draft = draft(name, name, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
    }

    /** A certificate and its private key. Only a server's may open connections; a gateway's just accepts them. */
    Pem issue(Identity identity) throws IOException {
        KeyPair holder = newKeys();
        KeyPurposeId[] purposes = identity.role() == Role.SERVER
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth};
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubjectX500Principal(),
                        new X500Principal(identity.subject()),
                        holder.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, true, new ExtendedKeyUsage(purposes));
        String name = identity.alternativeName();
        if (name != null) {
            GeneralName uri = new GeneralName(GeneralName.uniformResourceIdentifier, name);
            draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(uri));
        }
        return Pem.of(sign(draft, key), holder.getPrivate());
    }

    X509CRL revoke(Collection<BigInteger> serials) throws IOException {
        var list = new JcaX509v2CRLBuilder(certificate, Date.from(VALID_FROM)).setNextUpdate(Date.from(VALID_UNTIL));
        serials.forEach(serial -> list.addCRLEntry(serial, Date.from(VALID_FROM), CRLReason.unspecified));
        try {
            return new JcaX509CRLConverter().getCRL(list.build(signer(key)));
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot write a revocation list", failure);
        }
    }

    private static X509v3CertificateBuilder draft(X500Principal issuer, X500Principal subject, PublicKey key) {
        BigInteger serial = new BigInteger(SERIAL_BITS, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                issuer, serial, Date.from(VALID_FROM), Date.from(VALID_UNTIL), subject, key);
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key) throws IOException {
        try {
            return new JcaX509CertificateConverter().getCertificate(draft.build(signer(key)));
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot write a certificate", failure);
        }
    }

    private static ContentSigner signer(PrivateKey key) {
        try {
            return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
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
}
