package org.harbinger.field.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.PrivateFiles;

/** A slice of the field on the host's wall clock, with its contact log and its origin in a folder. */
public final class FieldProcess implements AutoCloseable {
    private final Map<String, FieldGateway> gateways = new LinkedHashMap<>();
    private final ContactLog log;
    private final OfferLog offers;
    private final SensorField field;
    private final FieldControl control;

    private FieldProcess(World world, Timeline timeline, ContactLog log, OfferLog offers, Host host) {
        this.offers = offers;
        this.log = log;
        this.field = new SensorField(world, timeline, host.clock()::wallMillis, log);
        field.onOffer(offers);
        this.control = new FieldControl(field, world.city(), gateways);
    }

    /** Starts every gateway of the slice, or none. Without an origin, it carries on from the folder's, or starts now. */
    public static FieldProcess start(World world, GatewaySlice slice, OptionalLong origin, Path folder, Host host)
            throws IOException {
        long nowMillis = host.clock().wallMillis();
        Path originFile = folder.resolve("field-origin");
        long originMillis = origin.isPresent() ? origin.getAsLong() : savedOrigin(originFile, nowMillis);
        Path logFile = folder.resolve(ContactLog.FOLDER).resolve("g" + slice.first() + "-" + nowMillis + ".csv");
        FieldProcess process = new FieldProcess(
                world,
                new Timeline(originMillis),
                new ContactLog(logFile, world.city()),
                new OfferLog(folder.resolve(OfferLog.FOLDER).resolve(logFile.getFileName())),
                host);
        try {
            for (int gateway = slice.first(); gateway <= slice.last(); gateway++) {
                process.gateways.put(
                        world.city().gatewayId(gateway), process.field.open(gateway, host, slice.address(gateway)));
            }
            PrivateFiles.write(originFile, originMillis + "\n");
        } catch (IOException | UncheckedIOException e) {
            process.close();
            throw e;
        }
        return process;
    }

    /** By id, in order of number. */
    public Map<String, FieldGateway> gateways() {
        return Collections.unmodifiableMap(gateways);
    }

    public FieldControl control() {
        return control;
    }

    /** Stops the gateways first, so that the log is whole. Safe to repeat. */
    @Override
    public void close() {
        field.setRadioOn(false);
        gateways.values().forEach(FieldGateway::kill);
        try (offers) {
            log.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long savedOrigin(Path file, long otherwise) throws IOException {
        try {
            return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : otherwise;
        } catch (NumberFormatException e) {
            throw new IOException(file + " does not hold a Unix time in milliseconds", e);
        }
    }
}
