package org.harbinger.runtime;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.jspecify.annotations.Nullable;

/**
 * What {@code ca.pem} says: the authorities whose certificates a cluster accepts, oldest first, and the serial numbers
 * that it does not. Serial numbers are random, so one list serves every authority.
 */
record TrustList(List<X509Certificate> authorities, Set<BigInteger> revoked) {
    static final String FILE = "ca.pem";

    static TrustList read(Path folder) throws IOException {
        return of(Pem.read(folder.resolve(FILE)));
    }

    static TrustList of(Pem file) {
        return new TrustList(
                file.certificates(),
                file.revocations().stream()
                        .flatMap(list ->
                                Objects.requireNonNullElse(list.getRevokedCertificates(), Set.<X509CRLEntry>of())
                                        .stream())
                        .map(X509CRLEntry::getSerialNumber)
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** This list, with the revocations of an earlier one too. No command takes a revocation back. */
    TrustList keepingRevocationsOf(TrustList earlier) {
        Set<BigInteger> all = new HashSet<>(revoked);
        all.addAll(earlier.revoked);
        return new TrustList(authorities, Set.copyOf(all));
    }

    /** The common name, which every authority of one cluster shares. */
    String clusterId() {
        X500Name subject = X500Name.getInstance(
                authorities.getFirst().getSubjectX500Principal().getEncoded());
        return subject.getRDNs(BCStyle.CN)[0].getFirst().getValue().toString();
    }

    /** Whether a certificate that {@link #signerOf} traced to an authority is still accepted. It does no cryptography. */
    boolean stillAccepts(X509Certificate holder, X509Certificate signer) {
        return !isRevoked(holder) && authorities.contains(signer);
    }

    boolean isRevoked(X509Certificate holder) {
        return revoked.contains(holder.getSerialNumber());
    }

    boolean hasSigned(X509Certificate holder) {
        return signerOf(holder) != null;
    }

    /**
     * The authority whose own key signed a certificate, or null. TLS also accepts a chain through an intermediate, and whoever
     * holds one authority's key can give that another's name.
     */
    @Nullable
    X509Certificate signerOf(X509Certificate holder) {
        for (X509Certificate authority : authorities) {
            try {
                holder.verify(authority.getPublicKey());
                return authority;
            } catch (GeneralSecurityException anothers) {
                // The next may have.
            }
        }
        return null;
    }

    static boolean issued(X509Certificate authority, X509Certificate holder) {
        return authority.getSubjectX500Principal().equals(holder.getIssuerX500Principal());
    }
}
