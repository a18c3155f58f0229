package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @TempDir
    Path folder;

    @BeforeEach
    void create() throws IOException {
        Credentials.create(folder);
    }

    @Test
    void onlyTheOwnerCanReadThem() throws IOException {
        for (String name : List.of("ca.pem", "server.pem", "gateway.pem")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void theyAreNeverReplaced() throws IOException {
        String clusterId = Credentials.load(folder, Role.SERVER).clusterId();

        assertThatIOException().isThrownBy(() -> Credentials.create(folder)).withMessageContaining("already holds");
        assertThat(Credentials.load(folder, Role.GATEWAY).clusterId()).isEqualTo(clusterId);
    }

    @Test
    void aGatewaysCertificateDoesNotLoadAsAServers() throws IOException {
        Files.copy(folder.resolve("gateway.pem"), folder.resolve("server.pem"), StandardCopyOption.REPLACE_EXISTING);

        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder, Role.SERVER))
                .withMessageContaining("another role");
    }

    @Test
    void aCertificateWithAnothersKeyIsNeitherLoadedNorTakenUp() throws IOException {
        Credentials running = Credentials.load(folder, Role.SERVER);
        String secret = running.secret();
        String key = "-----BEGIN PRIVATE KEY-----";
        String own = Files.readString(folder.resolve("server.pem"));
        String other = Files.readString(folder.resolve("gateway.pem"));
        Files.writeString(
                folder.resolve("server.pem"), own.substring(0, own.indexOf(key)) + other.substring(other.indexOf(key)));

        running.reload();
        running.reload();

        assertThat(running.secret()).isEqualTo(secret);
        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder, Role.SERVER))
                .withMessageContaining("not its certificate's");
    }

    @Test
    void filesOfTwoClustersDoNotMix() throws IOException {
        Credentials.create(folder.resolve("other"));
        Files.copy(folder.resolve("other/ca.pem"), folder.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);

        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder, Role.SERVER))
                .withMessageContaining("same cluster");
    }

    @Test
    void aMissingOrMalformedFileIsNamed() throws IOException {
        Files.delete(folder.resolve("server.pem"));
        Files.writeString(folder.resolve("gateway.pem"), "nonsense");

        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder, Role.SERVER))
                .withMessageContaining("server.pem is missing");
        assertThatIOException()
                .isThrownBy(() -> Credentials.load(folder, Role.GATEWAY))
                .withMessageContaining("gateway.pem is not");
    }
}
