package org.harbinger.gateway.lwm2m;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.eclipse.californium.elements.AddressEndpointContext;
import org.eclipse.californium.elements.RawData;
import org.eclipse.californium.elements.config.Configuration;
import org.eclipse.californium.elements.config.SystemConfig;
import org.eclipse.californium.scandium.DTLSConnector;
import org.eclipse.californium.scandium.config.DtlsConfig;
import org.eclipse.californium.scandium.config.DtlsConnectorConfig;
import org.eclipse.californium.scandium.dtls.cipher.CipherSuite;
import org.eclipse.californium.scandium.dtls.pskstore.AdvancedSinglePskStore;
import org.eclipse.californium.scandium.dtls.x509.StaticNewAdvancedCertificateVerifier;

/** A DTLS client that sends just the CoAP messages that a test gives it. */
final class ScriptedDevice implements AutoCloseable {
    final DTLSConnector connector;
    final Semaphore alerts = new Semaphore(0);

    private final InetSocketAddress gateway;
    private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    private int messageId;

    ScriptedDevice(InetSocketAddress gateway, String identity, String keyHex, CipherSuite suite) throws IOException {
        this.gateway = gateway;
        Configuration configuration = new Configuration(SystemConfig.DEFINITIONS, DtlsConfig.DEFINITIONS)
                .set(DtlsConfig.DTLS_ROLE, DtlsConfig.DtlsRole.CLIENT_ONLY)
                .set(DtlsConfig.DTLS_RECOMMENDED_CIPHER_SUITES_ONLY, false)
                .set(DtlsConfig.DTLS_CIPHER_SUITES, List.of(suite))
                .set(DtlsConfig.DTLS_CONNECTION_ID_LENGTH, 0)
                .set(DtlsConfig.DTLS_RECEIVER_THREAD_COUNT, 1)
                .set(DtlsConfig.DTLS_CONNECTOR_THREAD_COUNT, 1);
        DtlsConnectorConfig.Builder config = DtlsConnectorConfig.builder(configuration)
                .setAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        if (suite.isPskBased()) {
            config.setAdvancedPskStore(
                    new AdvancedSinglePskStore(identity, HexFormat.of().parseHex(keyHex)));
        } else {
            config.setAdvancedCertificateVerifier(StaticNewAdvancedCertificateVerifier.builder()
                    .setTrustAllRPKs()
                    .build());
        }
        connector = new DTLSConnector(config.build());
        connector.setRawDataReceiver(data -> received.add(new UdpDataParser().parseMessage(data.getBytes())));
        connector.setAlertHandler((_, _) -> alerts.release());
        connector.start();
    }

    Request post(String path, String query, String payload) {
        Request request = Request.newPost();
        request.setMID(++messageId).setToken(new byte[] {(byte) messageId}).setPayload(payload);
        request.getOptions().setUriPath(path);
        Stream.of(query.split("&")).filter(part -> !part.isEmpty()).forEach(request.getOptions()::addUriQuery);
        return request;
    }

    Response ask(Request request) throws InterruptedException {
        send(request);
        return (Response) take();
    }

    void reply(Message request, CoAP.ResponseCode code, String senml) {
        Response response = new Response(code);
        response.setType(CoAP.Type.ACK).setMID(request.getMID()).setToken(request.getToken());
        response.setPayload(senml.replace('\'', '"')).getOptions().setContentFormat(110);
        send(response);
    }

    void send(Message message) {
        send(new UdpDataSerializer().getByteArray(message));
    }

    void send(byte[] bytes) {
        connector.send(RawData.outbound(bytes, new AddressEndpointContext(gateway), null, false));
    }

    Message take() throws InterruptedException {
        return received.take();
    }

    @Override
    public void close() {
        connector.destroy();
    }
}
