package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpsTest {
    @TempDir
    Path folder;

    @Test
    void aChainWithItsKeyLoads() throws Exception {
        for (X509Bundle own :
                new X509Bundle[] {issue(new CertificateBuilder()), issue(new CertificateBuilder().rsa2048())}) {
            assertThat(load(own, own, Instant.now()).isServer()).isTrue();
            assertThat(Https.namesIn(folder.resolve("chain.pem"))).containsExactly("index.example.org");
        }
    }

    @Test
    void aCertificateOutOfItsDatesIsRefused() throws Exception {
        X509Bundle own = issue(new CertificateBuilder());
        for (int days : new int[] {-30, 30}) {
            assertThatIOException()
                    .isThrownBy(() -> load(own, own, Instant.now().plus(Duration.ofDays(days))))
                    .withMessageContaining("chain.pem is valid from");
        }
    }

    @Test
    void anotherCertificatesKeyIsRefused() throws Exception {
        X509Bundle own = issue(new CertificateBuilder());
        for (X509Bundle other :
                new X509Bundle[] {issue(new CertificateBuilder()), issue(new CertificateBuilder().rsa2048())}) {
            assertThatIOException()
                    .isThrownBy(() -> load(own, other, Instant.now()))
                    .withMessageContaining("key.pem is not the key");
        }
    }

    @Test
    void theCheckOfAKeyReleasesEveryBufferWhetherItPassesOrFails() throws Exception {
        X509Bundle own = issue(new CertificateBuilder());
        UnpooledByteBufAllocator counted = new UnpooledByteBufAllocator(false);
        for (X509Bundle key : new X509Bundle[] {own, issue(new CertificateBuilder())}) {
            SslContext context = SslContextBuilder.forServer(key.getKeyPair().getPrivate(), own.getCertificatePath())
                    .build();

            assertThat(Https.shakesHands(context, own.getCertificate(), counted))
                    .isEqualTo(key.equals(own));

            assertThat(counted.metric().usedHeapMemory() + counted.metric().usedDirectMemory())
                    .isZero();
        }
    }

    private static X509Bundle issue(CertificateBuilder draft) throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        return draft.subject("CN=index").addSanDnsName("index.example.org").buildIssuedBy(authority);
    }

    private SslContext load(X509Bundle chain, X509Bundle key, Instant now) throws Exception {
        return Https.load(
                Files.writeString(folder.resolve("chain.pem"), chain.getCertificatePathPEM()),
                Files.writeString(folder.resolve("key.pem"), key.getPrivateKeyPEM()),
                now);
    }
}
