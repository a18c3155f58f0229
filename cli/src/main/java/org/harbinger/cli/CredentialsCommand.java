package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.harbinger.runtime.Identity;
import org.harbinger.runtime.Issuer;
import org.harbinger.runtime.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
        name = "credentials",
        description = "Lists, issues and revokes the certificates of servers and gateways.",
        footer = "  harbinger credentials --dir credentials")
final class CredentialsCommand implements Callable<Integer> {
    private static final String COPY = "Copy %s to every server and gateway. Each takes it up within 3 seconds.%n";

    @Option(names = "--dir", paramLabel = "DIR", scope = ScopeType.INHERIT, description = "The folder from `init`.")
    Path folder = Path.of("credentials");

    @Override
    public Integer call() throws IOException {
        for (Issuer.Issued issued : new Issuer(folder).list()) {
            String state = !issued.accepted() ? "revoked" : issued.byNewestAuthority() ? "accepted" : "to replace";
            System.out.printf("%032x  %-10s  %s%n", issued.serial(), state, issued.identity());
        }
        return 0;
    }

    @Command(
            description = "Writes one server's or gateway's own credentials folder. Its older certificates still work.",
            footer = "  harbinger credentials issue gateway north --out north-credentials")
    void issue(
            @Parameters(paramLabel = "server|gateway") Role role,
            @Parameters(paramLabel = "NAME", description = "The server's name or the gateway's id.") String name,
            @Option(names = "--out", required = true, paramLabel = "DIR") Path out)
            throws IOException {
        BadUsage.unless(!name.isBlank(), "NAME", "must not be empty");
        Identity identity = new Identity(role, name);
        new Issuer(folder).issue(identity, out);
        System.out.printf("Wrote the credentials of %s to %s. Only that machine needs them.%n", identity, out);
    }

    @Command(
            description = "Revokes the certificates of a server or a gateway.",
            footer = {
                "  harbinger credentials revoke gateway north",
                "  harbinger credentials revoke server s1 --keep-newest",
                "  harbinger credentials revoke gateway --shared"
            })
    void revoke(
            @Parameters(index = "0", paramLabel = "server|gateway") Role role,
            @Parameters(index = "1", arity = "0..1", paramLabel = "NAME") @Nullable String name,
            // Revokes the certificate that has no name; there is no gain to measure. Off, since it shuts out every
            // machine that still uses it. Turn it on once each has its own. See journal/credentials.md.
            @Option(names = "--shared", description = "Revoke the one that `init` made for the role.") boolean shared,
            // Spares a machine its renewed certificate; there is no gain to measure. Off, since after a leak all must
            // go. Turn it on to finish a renewal. See journal/credentials.md.
            @Option(names = "--keep-newest", description = "Revoke only those that it replaces.") boolean keepNewest)
            throws IOException {
        BadUsage.unless(shared == (name == null), "NAME", "or --shared is needed, and not both");
        Identity identity = new Identity(role, name);
        int revoked = new Issuer(folder).revoke(identity, keepNewest);
        System.out.printf("Certificates of %s newly revoked: %d.%n" + COPY, identity, revoked, trustFile());
    }

    @Command(
            name = "new-authority",
            description = "Adds an authority to issue from, when the last one's key is lost or has leaked.",
            footer = "  harbinger credentials new-authority")
    void newAuthority() throws IOException {
        new Issuer(folder).addAuthority();
        System.out.printf(
                "Added an authority.%n" + COPY + "Then `issue` each a new certificate, and `retire` the old ones.%n",
                trustFile());
    }

    @Command(
            description = "Ends every authority but the newest, and so every certificate that they issued.",
            footer = "  harbinger credentials retire")
    void retire(
            // Ends a leaked authority without waiting for every renewal; the gain was not measured. Off, since machines
            // with no new certificate are cut off. Turn it on when they are gone, or the leak is worse. See
            // journal/credentials.md.
            @Option(names = "--force", description = "Even if that cuts some off.") boolean force) throws IOException {
        Issuer issuer = new Issuer(folder);
        List<Issuer.Issued> accepted =
                issuer.list().stream().filter(Issuer.Issued::accepted).toList();
        List<Identity> renewed = accepted.stream()
                .filter(Issuer.Issued::byNewestAuthority)
                .map(Issuer.Issued::identity)
                .toList();
        List<Identity> cutOff = accepted.stream()
                .map(Issuer.Issued::identity)
                // Nothing shows who holds a shared certificate, but they must have new ones of the same role.
                .filter(identity -> identity.name() == null
                        ? renewed.stream().noneMatch(other -> other.role() == identity.role())
                        : !renewed.contains(identity))
                .distinct()
                .toList();
        if (!force && (renewed.isEmpty() || !cutOff.isEmpty())) {
            throw new IOException("the newest authority has issued nothing to " + (cutOff.isEmpty() ? "anyone" : cutOff)
                    + ". Use `issue` first, or --force.");
        }
        System.out.printf("Authorities retired: %d.%n" + COPY, issuer.retireOlderAuthorities(), trustFile());
    }

    private Path trustFile() {
        return folder.resolve("ca.pem");
    }
}
