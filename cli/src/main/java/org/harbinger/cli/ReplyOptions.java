package org.harbinger.cli;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.Header;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.ValueMap;
import org.harbinger.gateway.mqtt.MessageReader.Quantity;
import org.harbinger.transfer.DeviceList;
import org.harbinger.transfer.Source;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How to read devices' replies. Each option stands in for a column of the device list, where that is blank or absent. */
final class ReplyOptions {
    @Option(
            names = "--value-path",
            paramLabel = "POINTER",
            showDefaultValue = Visibility.NEVER,
            description = "Where a JSON reply has its value, as in /data/level.")
    String valuePath = "";

    @Option(
            names = "--value-map",
            paramLabel = "PAIRS",
            showDefaultValue = Visibility.NEVER,
            description = "What each value stands for, as in 1=0,0=1 or occupied=0,free=1. Any other is not used.")
    String valueMap = "";

    @Option(
            names = "--time-path",
            paramLabel = "POINTER",
            showDefaultValue = Visibility.NEVER,
            description = "Where it has the time of the measurement.")
    String timePath = "";

    @Option(
            names = "--in-service-path",
            paramLabel = "POINTER",
            showDefaultValue = Visibility.NEVER,
            description = "Where it says whether the device is in service.")
    String inServicePath = "";

    @Option(
            names = "--in-service-value",
            paramLabel = "TEXT",
            showDefaultValue = Visibility.NEVER,
            description = "What it says there while it is, if not true or 1.")
    String inServiceValue = "";

    @Option(
            names = "--measures-on-request",
            description =
                    "The devices take a new reading for each request, with no cache in front of them. Without this, no reply verifies a match.")
    boolean measuresOnRequest;

    Map<String, Device> read(Source list) throws IOException {
        // Most rows of a long list declare the same, and must share it to fit a gateway's heap.
        Map<DeviceList.Declared, ReplyFormat> formats = new HashMap<>();
        return DeviceList.read(
                list,
                declared(),
                (at, row) -> new Device(
                        at.url(),
                        formats.computeIfAbsent(row, ReplyOptions::formatOf),
                        Header.parseLines(at.headers()),
                        at.device()));
    }

    /** The sensors of each device that sends by itself. */
    Map<String, List<Quantity>> readSenders(Source list) throws IOException {
        return DeviceList.readSenders(list, declared(), (id, row) -> new Quantity(id, formatOf(row)));
    }

    /** For devices that are in no list. */
    ReplyFormat format() {
        return BadUsage.unlessUnderstood(() -> formatOf(declared()));
    }

    private DeviceList.Declared declared() {
        return new DeviceList.Declared(valuePath, timePath, inServicePath, inServiceValue, measuresOnRequest, valueMap);
    }

    private static ReplyFormat formatOf(DeviceList.Declared row) {
        return ReplyFormat.parse(
                        row.valuePath(),
                        row.timePath(),
                        row.inServicePath(),
                        row.inServiceValue(),
                        row.measuresOnRequest())
                .with(ValueMap.parse(row.valueMap()));
    }
}
