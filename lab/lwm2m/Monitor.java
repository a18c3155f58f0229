import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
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
import org.eclipse.leshan.core.model.ObjectLoader;
import org.eclipse.leshan.core.model.ObjectModel;
import org.eclipse.leshan.core.model.ResourceModel;
import org.eclipse.leshan.core.model.StaticModel;
import org.eclipse.leshan.core.request.RegisterRequest;
import org.eclipse.leshan.core.request.UpdateRequest;
import org.eclipse.leshan.core.response.ReadResponse;

/**
 * Stand-in devices on Leshan's client. Each reads 11.5 at /3300/0/5700 and 7 at /3300/1/5700, and prints every request that reaches it.
 *
 * <p>Usage: {@code monitor HOST:PORT KEY SLEEP_S ENDPOINT...}. With a SLEEP_S of 0 they always listen. Otherwise they are in queue mode, and
 * wake that often.
 */
public final class Monitor {
    private static final int GENERIC_SENSOR = 3300;
    private static final int SENSOR_VALUE = 5700;

    private static final class Value extends BaseInstanceEnabler {
        Value(int id) {
            super(id);
        }

        @Override
        public ReadResponse read(LwM2mServer server, int resource) {
            return ReadResponse.success(resource, id == 0 ? 11.5 : 7);
        }
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length < 4) {
            System.err.println("usage: monitor HOST:PORT KEY SLEEP_S ENDPOINT...");
            System.exit(2);
        }
        List<ObjectModel> models = new ArrayList<>(ObjectLoader.loadDefault());
        ResourceModel value = new ResourceModel(
                SENSOR_VALUE, "Value", ResourceModel.Operations.R, false, true, ResourceModel.Type.FLOAT, "", "", "");
        models.add(new ObjectModel(GENERIC_SENSOR, "Sensor", "", "1.0", true, false, value));
        byte[] key = HexFormat.of().parseHex(arguments[1]);
        for (String name : List.of(arguments).subList(3, arguments.length)) {
            start(name, "coaps://" + arguments[0], key, Integer.parseInt(arguments[2]), new StaticModel(models));
        }
        Thread.currentThread().join();
    }

    private static void start(String name, String gateway, byte[] key, int sleepSeconds, StaticModel model) {
        ObjectsInitializer objects = new ObjectsInitializer(model);
        objects.setInstancesForObject(0, Security.psk(gateway, 1, name.getBytes(StandardCharsets.UTF_8), key));
        objects.setInstancesForObject(1, new Server(1, 3_600));
        objects.setInstancesForObject(3, new Device("Harbinger", "stand-in", name));
        objects.setInstancesForObject(GENERIC_SENSOR, new Value(0), new Value(1));
        objects.setFactoryForObject(GENERIC_SENSOR, (_, id, _) -> new Value(id));
        var endpoints = new CaliforniumClientEndpointsProvider.Builder(new CoapsClientProtocolProvider()).build();
        DefaultRegistrationEngineFactory engine = new DefaultRegistrationEngineFactory();
        engine.setQueueMode(sleepSeconds > 0);
        engine.setCommunicationPeriod(1_000 * (sleepSeconds > 0 ? sleepSeconds : 60));
        engine.setRetryWaitingTimeInMs(5_000);
        LeshanClient client = new LeshanClientBuilder(name)
                .setObjects(objects.createAll())
                .setEndpointsProviders(endpoints)
                .setRegistrationEngineFactory(engine)
                .build();
        client.addObserver(new LwM2mClientObserverAdapter() {
            @Override
            public void onRegistrationStarted(LwM2mServer server, RegisterRequest request) {
                printContacts(name, endpoints);
            }

            @Override
            public void onRegistrationSuccess(LwM2mServer server, RegisterRequest request, String id) {
                print(name, "registered");
            }

            @Override
            public void onUpdateSuccess(LwM2mServer server, UpdateRequest request) {
                print(name, sleepSeconds > 0 ? "woke" : "renewed");
            }
        });
        client.start();
    }

    private static void printContacts(String name, CaliforniumClientEndpointsProvider endpoints) {
        endpoints.getCoapServer().getEndpoints().stream()
                .filter(endpoint -> endpoint.getInterceptors().isEmpty())
                .forEach(endpoint -> endpoint.addInterceptor(new MessageInterceptorAdapter() {
                    @Override
                    public void receiveRequest(Request request) {
                        print(name, "contacted");
                    }
                }));
    }

    private static void print(String name, String event) {
        System.out.println(Instant.now() + " " + name + " " + event);
    }
}
