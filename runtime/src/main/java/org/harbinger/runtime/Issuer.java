package org.harbinger.runtime;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The operator's credentials folder, which issues and revokes certificates. One command uses it at a time.
 *
 * <p>{@code authority.pem} holds the newest authority with its key, and no server needs it. {@code issued.pem} holds
 * every certificate issued, in order and without keys. A change takes effect where the new {@code ca.pem} is copied.
 */
public final class Issuer {
    private static final String AUTHORITY_FILE = "authority.pem";
    private static final String ISSUED_FILE = "issued.pem";

    /** How the id of credentials begins from 0.5.0 on. No earlier id has a dot. */
    private static final String MARKED_ID = "harbinger-0.5-";

    /** A certificate that was issued, and whether {@code ca.pem} accepts it. */
    public record Issued(Identity identity, BigInteger serial, boolean accepted, boolean byNewestAuthority) {}

    private final Path folder;

    public Issuer(Path folder) {
        this.folder = folder;
    }

    /** Whether credentials with this {@linkplain Credentials#clusterId id} were made by 0.5.0 or later, so that no earlier release had them. */
    public static boolean isMarked(String credentialsId) {
        return credentialsId.startsWith(MARKED_ID);
    }

    /** Starts a new cluster's folder, with one certificate for each role that any process may use. Replaces nothing. */
    public void create() throws IOException {
        if (Credentials.existIn(folder)) {
            throw new IOException(folder + " already holds a cluster's credentials");
        }
        PrivateFiles.createFolder(folder);
        Authority authority = Authority.create(MARKED_ID + UUID.randomUUID());
        save(authority);
        for (Role role : Role.values()) {
            issue(authority, new Identity(role, null), folder);
        }
        publish(authority, List.of(authority.certificate()), Set.of());
    }

    /** Writes a new certificate and {@code ca.pem} to {@code out}. The holder's older certificates stay accepted. */
    public void issue(Identity identity, Path out) throws IOException {
        Authority authority = authority();
        PrivateFiles.createFolder(out);
        if (Files.isSameFile(out, folder)) {
            throw new IOException(out + " holds the authority's key, which no server or gateway should get");
        }
        if (Credentials.existIn(out)
                && !TrustList.read(out)
                        .clusterId()
                        .equals(TrustList.read(folder).clusterId())) {
            throw new IOException(out + " holds another cluster's credentials");
        }
        Pem.read(folder.resolve(TrustList.FILE)).write(out.resolve(TrustList.FILE));
        issue(authority, identity, out);
    }

    /** Revokes the certificates of {@code identity}, or all but its newest. Gives their number. */
    public int revoke(Identity identity, boolean keepNewest) throws IOException {
        Authority authority = authority();
        List<Issued> held = list().stream()
                .filter(issued -> issued.identity().equals(identity))
                .toList();
        if (held.isEmpty()) {
            throw new IOException(ISSUED_FILE + " lists no certificate of " + identity
                    + ". One from before the first `credentials new-authority` ends with `credentials retire`.");
        }
        TrustList trust = TrustList.read(folder);
        Set<BigInteger> revoked = new HashSet<>(trust.revoked());
        held.subList(0, held.size() - (keepNewest ? 1 : 0)).forEach(issued -> revoked.add(issued.serial()));
        publish(authority, trust.authorities(), revoked);
        return revoked.size() - trust.revoked().size();
    }

    /** Adds an authority, which issues from here on. It needs no key, so it also replaces one that was lost. */
    public void addAuthority() throws IOException {
        TrustList trust = TrustList.read(folder);
        Authority authority = Authority.create(trust.clusterId());
        List<X509Certificate> authorities = new ArrayList<>(trust.authorities());
        authorities.add(authority.certificate());
        publish(authority, authorities, trust.revoked());
        save(authority);
    }

    /** Ends every authority but the newest, with all that they issued. Gives their number. */
    public int retireOlderAuthorities() throws IOException {
        Authority authority = authority();
        TrustList trust = TrustList.read(folder);
        publish(authority, List.of(authority.certificate()), trust.revoked());
        return trust.authorities().size() - 1;
    }

    /** Oldest first. */
    public List<Issued> list() throws IOException {
        TrustList trust = TrustList.read(folder);
        List<Issued> all = new ArrayList<>();
        for (X509Certificate certificate : issued()) {
            all.add(new Issued(
                    Identity.of(certificate),
                    certificate.getSerialNumber(),
                    trust.hasSigned(certificate) && !trust.isRevoked(certificate),
                    TrustList.issued(trust.authorities().getLast(), certificate)));
        }
        return all;
    }

    private void issue(Authority authority, Identity identity, Path out) throws IOException {
        Pem holder = authority.issue(identity);
        List<X509Certificate> all = new ArrayList<>(issued());
        all.add(holder.certificate());
        // Recorded first, so that no certificate exists that cannot be revoked.
        new Pem(all, List.of(), List.of()).write(folder.resolve(ISSUED_FILE));
        holder.write(out.resolve(Credentials.fileOf(identity.role())));
    }

    private List<X509Certificate> issued() throws IOException {
        Path file = folder.resolve(ISSUED_FILE);
        return Files.exists(file) ? Pem.read(file).certificates() : List.of();
    }

    private void publish(Authority signer, List<X509Certificate> authorities, Set<BigInteger> revoked)
            throws IOException {
        new Pem(authorities, revoked.isEmpty() ? List.of() : List.of(signer.revoke(revoked)), List.of())
                .write(folder.resolve(TrustList.FILE));
    }

    private void save(Authority authority) throws IOException {
        Pem.of(authority.certificate(), authority.key()).write(folder.resolve(AUTHORITY_FILE));
    }

    private Authority authority() throws IOException {
        X509Certificate newest = TrustList.read(folder).authorities().getLast();
        Path file = folder.resolve(AUTHORITY_FILE);
        Pem stored = Files.exists(file) ? Pem.read(file) : Pem.of(newest);
        if (stored.keys().isEmpty() || !stored.certificate().equals(newest)) {
            throw new IOException(folder + " lacks the key of its newest authority (" + AUTHORITY_FILE
                    + "). Use the folder that has it, or make another with `harbinger credentials new-authority`.");
        }
        return new Authority(newest, stored.keys().getFirst());
    }
}
