package org.harbinger.server;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;

/** Reads the certificate that apps see, and refuses one with which no client could connect. */
public final class Https {
    /** The type of a subject's alternative name that is a DNS name, in RFC 5280. */
    private static final Integer DNS_NAME = 2;

    private Https() {}

    /** {@code chain} is PEM with the server's own certificate first, and {@code key} is PEM in PKCS #8 form. */
    public static SslContext load(Path chain, Path key, Instant now) throws IOException {
        X509Certificate own = firstOf(chain);
        Instant from = own.getNotBefore().toInstant();
        Instant until = own.getNotAfter().toInstant();
        if (now.isBefore(from) || now.isAfter(until)) {
            throw new IOException(chain + " is valid from " + from + " until " + until + ", and it is " + now);
        }
        try {
            SslContext context = SslContextBuilder.forServer(chain.toFile(), key.toFile())
                    .sslProvider(SslProvider.JDK)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            ApplicationProtocolNames.HTTP_2,
                            ApplicationProtocolNames.HTTP_1_1))
                    .build();
            if (!shakesHands(context, own, ByteBufAllocator.DEFAULT)) {
                throw new IOException(key + " is not the key of the first certificate in " + chain);
            }
            return context;
        } catch (IllegalArgumentException e) {
            throw new IOException("cannot set up HTTPS: " + e.getMessage(), e);
        }
    }

    /** The DNS names for which the first certificate of {@code chain} was issued. */
    public static List<String> namesIn(Path chain) throws IOException {
        try {
            Collection<List<?>> names = firstOf(chain).getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream()
                            .filter(name -> DNS_NAME.equals(name.getFirst()))
                            .map(name -> String.valueOf(name.get(1)))
                            .toList();
        } catch (CertificateParsingException malformed) {
            throw new IOException("the names in " + chain + " cannot be read", malformed);
        }
    }

    private static X509Certificate firstOf(Path chain) throws IOException {
        try (InputStream in = Files.newInputStream(chain)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        } catch (CertificateException malformed) {
            throw new IOException(chain + " does not begin with a PEM certificate", malformed);
        }
    }

    /** A handshake in memory proves the key, whatever its algorithm. */
    static boolean shakesHands(SslContext context, X509Certificate own, ByteBufAllocator buffers) throws IOException {
        SslHandler caller = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(own)
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(buffers);
        EmbeddedChannel server = endOf(context.newHandler(buffers), buffers);
        EmbeddedChannel client = endOf(caller, buffers);
        try {
            while (pass(client, server) && pass(server, client)) {
                // Each turn is one round trip.
            }
            return caller.handshakeFuture().isSuccess();
        } catch (DecoderException refused) {
            return false;
        } finally {
            client.pipeline().close();
            server.pipeline().close();
            client.releaseOutbound();
            server.releaseOutbound();
        }
    }

    private static EmbeddedChannel endOf(SslHandler handler, ByteBufAllocator buffers) {
        EmbeddedChannel end = new EmbeddedChannel();
        end.config().setAllocator(buffers);
        end.pipeline().addLast(handler);
        return end;
    }

    private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
        Object[] records = from.outboundMessages().toArray();
        from.outboundMessages().clear();
        to.writeInbound(records);
        return records.length > 0;
    }
}
