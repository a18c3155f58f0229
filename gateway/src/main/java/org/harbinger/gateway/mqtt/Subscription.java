package org.harbinger.gateway.mqtt;

import com.hivemq.client.mqtt.MqttClientBuilder;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.datatypes.MqttTopicFilter;
import com.hivemq.client.mqtt.lifecycle.MqttClientDisconnectedContext;
import com.hivemq.client.mqtt.mqtt3.Mqtt3AsyncClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3ClientBuilder;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to a broker with its subscriptions, both of which it makes again for as long as it is open. */
final class Subscription implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

    /** A connection that is silent for twice this long is given up, which bounds how late the network can deliver a message. */
    private static final int KEEP_ALIVE_SECONDS = 5;

    private static final int LONGEST_RETRY_SECONDS = 5;
    private static final long SESSION_SECONDS = TimeUnit.DAYS.toSeconds(7);

    /** How many messages may be unacknowledged. MQTT 3.1.1 cannot ask for this, and the broker then chooses. */
    private static final int WINDOW_MESSAGES = 20_000;

    /** What the broker does with messages while we cannot take them. */
    enum Delivery {
        /** It keeps each until it is acknowledged, through restarts of the bridge. */
        DURABLE(MqttQos.AT_LEAST_ONCE),
        /** It drops them, so whatever arrives has just been published. */
        LIVE(MqttQos.AT_MOST_ONCE);

        private final MqttQos qos;

        Delivery(MqttQos qos) {
            this.qos = qos;
        }
    }

    private final Broker broker;
    private final String clientId;
    private final Delivery delivery;
    private final CompletableFuture<Void> subscribed = new CompletableFuture<>();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile String lastProblem = "";

    /** {@code receiver} must not block. */
    Subscription(
            Broker broker,
            String clientId,
            Delivery delivery,
            List<MqttTopicFilter> filters,
            Consumer<Message> receiver)
            throws IOException {
        this.broker = broker;
        this.clientId = clientId;
        this.delivery = delivery;
        MqttClientBuilder client = broker.newClient()
                .identifier(clientId)
                .addConnectedListener(_ -> connected())
                .addDisconnectedListener(this::disconnected);
        Function<MqttTopicFilter, CompletableFuture<?>> subscribe = broker.version5()
                ? open(loggedIn(client.useMqttVersion5()), receiver)
                : open(loggedIn(client.useMqttVersion3()), receiver);
        CompletableFuture.allOf(filters.stream()
                        .map(filter -> subscribe.apply(filter).whenComplete((_, failure) -> {
                            if (failure != null) {
                                fail("it does not let this login subscribe to " + filter);
                            }
                        }))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> subscribed.complete(null));
    }

    /** Completes once the broker has granted every subscription. Fails with an {@link IOException} if it never will. */
    CompletableFuture<Void> subscribed() {
        return subscribed;
    }

    /** The library has separate types for each version of the protocol. This and its twin give the way to subscribe. */
    private Function<MqttTopicFilter, CompletableFuture<?>> open(Mqtt5AsyncClient client, Consumer<Message> receiver) {
        // First, since a session's waiting messages follow the connection at once, and would be acknowledged unseen.
        client.publishes(
                MqttGlobalPublishFilter.ALL,
                message -> receiver.accept(new Message(
                        message.getTopic(),
                        message.getPayloadAsBytes(),
                        message.isRetain(),
                        message.getQos() == MqttQos.AT_MOST_ONCE ? null : message::acknowledge)),
                true);
        client.connectWith()
                .cleanStart(delivery == Delivery.LIVE)
                .sessionExpiryInterval(delivery == Delivery.LIVE ? 0 : SESSION_SECONDS)
                .keepAlive(KEEP_ALIVE_SECONDS)
                .restrictions()
                .receiveMaximum(WINDOW_MESSAGES)
                .applyRestrictions()
                .send();
        closed.thenRun(client::disconnect);
        return filter ->
                client.subscribeWith().topicFilter(filter).qos(delivery.qos).send();
    }

    private Function<MqttTopicFilter, CompletableFuture<?>> open(Mqtt3AsyncClient client, Consumer<Message> receiver) {
        client.publishes(
                MqttGlobalPublishFilter.ALL,
                message -> receiver.accept(new Message(
                        message.getTopic(),
                        message.getPayloadAsBytes(),
                        message.isRetain(),
                        message.getQos() == MqttQos.AT_MOST_ONCE ? null : message::acknowledge)),
                true);
        client.connectWith()
                .cleanSession(delivery == Delivery.LIVE)
                .keepAlive(KEEP_ALIVE_SECONDS)
                .send();
        closed.thenRun(client::disconnect);
        return filter ->
                client.subscribeWith().topicFilter(filter).qos(delivery.qos).send();
    }

    private Mqtt5AsyncClient loggedIn(Mqtt5ClientBuilder client) {
        return (broker.user().isEmpty()
                        ? client
                        : client.simpleAuth()
                                .username(broker.user())
                                .password(password())
                                .applySimpleAuth())
                .buildAsync();
    }

    private Mqtt3AsyncClient loggedIn(Mqtt3ClientBuilder client) {
        return (broker.user().isEmpty()
                        ? client
                        : client.simpleAuth()
                                .username(broker.user())
                                .password(password())
                                .applySimpleAuth())
                .buildAsync();
    }

    private byte[] password() {
        return broker.password().getBytes(StandardCharsets.UTF_8);
    }

    private void connected() {
        lastProblem = "";
        LOG.info("Connected to {} as {}", broker, clientId);
    }

    /** A mistake in the options ends the start. Once they have worked, any trouble is taken to be the broker's, and to pass. */
    private void disconnected(MqttClientDisconnectedContext context) {
        if (closed.isDone()) {
            return;
        }
        Disconnection why = Disconnection.of(
                context.getCause(), context.getClientConfig().getState().isConnected(), broker);
        if (why.needsOperator() && !subscribed.isDone()) {
            fail(why.text());
            return;
        }
        if (!why.text().equals(lastProblem)) {
            LOG.warn("No connection to {}, and will keep trying: {}", broker, why.text());
        }
        lastProblem = why.text();
        int seconds = Math.min(context.getReconnector().getAttempts() + 1, LONGEST_RETRY_SECONDS);
        context.getReconnector().reconnect(true).delay(seconds, TimeUnit.SECONDS);
    }

    private void fail(String why) {
        subscribed.completeExceptionally(new IOException("cannot use " + broker + ": " + why));
    }

    @Override
    public void close() {
        closed.complete(null);
    }
}
