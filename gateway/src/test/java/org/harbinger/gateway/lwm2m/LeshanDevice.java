package org.harbinger.gateway.lwm2m;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.network.interceptors.MessageInterceptorAdapter;
import org.eclipse.leshan.client.LeshanClient;
import org.eclipse.leshan.client.LeshanClientBuilder;
import org.eclipse.leshan.client.californium.endpoint.CaliforniumClientEndpointsProvider;
import org.eclipse.leshan.client.californium.endpoint.coaps.CoapsClientProtocolProvider;
import org.eclipse.leshan.client.engine.DefaultRegistrationEngineFactory;
import org.eclipse.leshan.client.object.Device;
import org.eclipse.leshan.client.object.Security;
import org.eclipse.leshan.client.object.Server;
import org.eclipse.leshan.client.observer.LwM2mClientObserverAdapter;
import org.eclipse.leshan.client.resource.BaseInstanceEnabler;
import org.eclipse.leshan.client.resource.ObjectsInitializer;
import org.eclipse.leshan.client.servers.LwM2mServer;
import org.eclipse.leshan.core.ResponseCode;
import org.eclipse.leshan.core.model.DDFFileParser;
import org.eclipse.leshan.core.model.ObjectLoader;
import org.eclipse.leshan.core.model.ObjectModel;
import org.eclipse.leshan.core.model.StaticModel;
import org.eclipse.leshan.core.node.codec.DefaultLwM2mDecoder;
import org.eclipse.leshan.core.node.codec.DefaultLwM2mEncoder;
import org.eclipse.leshan.core.node.codec.LwM2mValueChecker;
import org.eclipse.leshan.core.node.codec.tlv.LwM2mNodeTlvDecoder;
import org.eclipse.leshan.core.node.codec.tlv.LwM2mNodeTlvEncoder;
import org.eclipse.leshan.core.request.ContentFormat;
import org.eclipse.leshan.core.request.RegisterRequest;
import org.eclipse.leshan.core.request.UpdateRequest;
import org.eclipse.leshan.core.response.ReadResponse;

/** Leshan's own client, with two instances of the object in level.xml. It notes every request that reaches it, repeats included. */
final class LeshanDevice implements AutoCloseable {
    final List<String> contacts = new CopyOnWriteArrayList<>();
    final Semaphore registrations = new Semaphore(0);
    final Semaphore refusals = new Semaphore(0);
    final Semaphore losses = new Semaphore(0);
    final LeshanClient client;
    volatile boolean losesRequests;
    volatile boolean knowsComposite = true;
    volatile String remark = "";
    volatile Instant measured = Instant.EPOCH;

    enum Trait {
        ONLY_TLV,
        QUEUE_MODE
    }

    private final class Level extends BaseInstanceEnabler {
        Level(int id) {
            super(id);
        }

        @Override
        public ReadResponse read(LwM2mServer server, int resource) {
            return switch (resource) {
                case 1 -> ReadResponse.success(1, 11.5 + id);
                case 2 -> ReadResponse.success(2, Date.from(measured));
                case 3 -> ReadResponse.success(3, id == 0);
                default -> ReadResponse.success(resource, remark);
            };
        }
    }

    LeshanDevice(InetSocketAddress server, String endpoint, String identity, String keyHex, Trait... traits)
            throws Exception {
        List<ObjectModel> models = new ArrayList<>(ObjectLoader.loadDefault());
        models.addAll(new DDFFileParser().parse(LeshanDevice.class.getResourceAsStream("level.xml"), "level.xml"));
        ObjectsInitializer objects = new ObjectsInitializer(new StaticModel(models));
        objects.setInstancesForObject(
                0,
                Security.psk(
                        "coaps://127.0.0.1:" + server.getPort(),
                        1,
                        identity.getBytes(StandardCharsets.UTF_8),
                        HexFormat.of().parseHex(keyHex)));
        objects.setInstancesForObject(1, new Server(1, 3_600));
        objects.setInstancesForObject(3, new Device("Acme", "7", "42"));
        objects.setInstancesForObject(30_000, new Level(0), new Level(1));
        objects.setFactoryForObject(30_000, (_, id, _) -> new Level(id));
        CaliforniumClientEndpointsProvider provider = new CaliforniumClientEndpointsProvider.Builder(
                        new CoapsClientProtocolProvider())
                .setClientAddress(InetAddress.getLoopbackAddress())
                .build();
        LeshanClientBuilder builder = new LeshanClientBuilder(endpoint)
                .setObjects(objects.createAll())
                .setRegistrationEngineFactory(new DefaultRegistrationEngineFactory()
                        .setQueueMode(List.of(traits).contains(Trait.QUEUE_MODE)))
                .setEndpointsProviders(provider);
        if (List.of(traits).contains(Trait.ONLY_TLV)) {
            builder.setEncoder(new DefaultLwM2mEncoder(
                    Map.of(ContentFormat.TLV, new LwM2mNodeTlvEncoder()), Map.of(), new LwM2mValueChecker()));
            builder.setDecoder(new DefaultLwM2mDecoder(Map.of(ContentFormat.TLV, new LwM2mNodeTlvDecoder()), Map.of()));
        }
        client = builder.build();
        client.addObserver(new LwM2mClientObserverAdapter() {
            @Override
            public void onRegistrationStarted(LwM2mServer to, RegisterRequest request) {
                countContacts(provider);
            }

            @Override
            public void onRegistrationSuccess(LwM2mServer to, RegisterRequest request, String id) {
                registrations.release();
            }

            @Override
            public void onUpdateSuccess(LwM2mServer to, UpdateRequest request) {
                registrations.release();
            }

            @Override
            public void onRegistrationFailure(
                    LwM2mServer to, RegisterRequest request, ResponseCode code, String message, Exception cause) {
                refusals.release();
            }
        });
        client.start();
    }

    private void countContacts(CaliforniumClientEndpointsProvider provider) {
        provider.getCoapServer().getEndpoints().stream()
                .filter(endpoint -> endpoint.getInterceptors().isEmpty())
                .forEach(endpoint -> endpoint.addInterceptor(new MessageInterceptorAdapter() {
                    @Override
                    public void receiveRequest(Request request) {
                        contacts.add(
                                request.getCode() + " /" + request.getOptions().getUriPathString());
                        if (losesRequests) {
                            request.cancel();
                            losses.release();
                        } else if (!knowsComposite && request.getCode() == CoAP.Code.FETCH) {
                            request.getOptions().setUriPath("nowhere");
                        }
                    }
                }));
    }

    @Override
    public void close() {
        client.destroy(false);
    }
}
