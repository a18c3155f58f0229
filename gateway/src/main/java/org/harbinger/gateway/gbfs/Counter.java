package org.harbinger.gateway.gbfs;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.StationCounts.Count;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Unusable;
import tools.jackson.databind.JsonNode;

/** Finds one of a station's counts in its entry of {@code station_status}. */
record Counter(Count count, VehicleTypes types) {
    static final String BY_TYPE = "vehicle_types_available";

    private static final String RENTING = "is_renting";
    private static final String RETURNING = "is_returning";
    private static final String VEHICLES = "num_vehicles_available";
    private static final String BIKES = "num_bikes_available";
    private static final String DOCKS = "num_docks_available";

    // The standard has had types of vehicle only since version 2.1. Large publishers use these two instead.
    private static final String EBIKES = "num_ebikes_available";
    private static final String BY_WORD = "num_bikes_available_types";

    /** The members that it reads, beside those that every count needs. */
    static List<String> names(Count count) {
        return switch (count) {
            case BIKES -> List.of(RENTING, VEHICLES, BIKES, BY_TYPE);
            case DOCKS -> List.of(RETURNING, DOCKS);
            case EBIKES -> List.of(RENTING, VEHICLES, BIKES, BY_TYPE, EBIKES, BY_WORD);
        };
    }

    /** Whether a rider can use what is counted. A station may take returns and rent nothing, or the reverse. */
    boolean isOpen(Station station) throws Unusable {
        return isOn(station, "is_installed") && isOn(station, count == Count.DOCKS ? RETURNING : RENTING);
    }

    double valueAt(Station station) throws Unusable {
        return switch (count) {
            case BIKES -> bikesAt(station);
            case DOCKS -> number(station.path(DOCKS), DOCKS);
            case EBIKES -> ebikesAt(station);
        };
    }

    /** Since version 2.1 this is the total of every type, by either name. */
    private static double vehiclesAt(Station station) throws Unusable {
        String name = station.path(VEHICLES).isMissingNode() ? BIKES : VEHICLES;
        return number(station.path(name), name);
    }

    private double bikesAt(Station station) throws Unusable {
        double all = vehiclesAt(station);
        boolean isTyped = station.path(BY_TYPE).isArray();
        if (all == 0 || (!isTyped && !types.isDescribed())) {
            return all;
        }
        double others = sumOf(station, type -> !types.isBike(type));
        if (others == 0 && types.hasOnlyBikes()) {
            return all;
        }
        double listed = listedAt(station, all);
        if (others > 0 && listed > all) {
            throw new Unusable("has more vehicles in " + BY_TYPE + " than in all");
        }
        return all - others;
    }

    private double ebikesAt(Station station) throws Unusable {
        double all = vehiclesAt(station);
        double electric;
        if (station.path(BY_TYPE).isArray()) {
            var _ = listedAt(station, all);
            electric = sumOf(station, types::isEbike);
        } else {
            electric = ebikesByExtension(station);
        }
        if (electric > all) {
            throw new Unusable("has more e-bikes than bikes");
        }
        return electric;
    }

    /** A type that is not listed has no vehicles, provided that the others add up to the whole. */
    private static double listedAt(Station station, double all) throws Unusable {
        double listed = sumOf(station, _ -> true);
        if (listed < all) {
            throw new Unusable("has vehicles that " + BY_TYPE + " leaves out");
        }
        return listed;
    }

    private interface TypeTest {
        boolean holdsFor(String type) throws Unusable;
    }

    private static double sumOf(Station station, TypeTest test) throws Unusable {
        double sum = 0;
        for (JsonNode entry : station.path(BY_TYPE)) {
            double vehicles = number(entry.path("count"), "a count of " + BY_TYPE);
            if (vehicles < 0) {
                throw new Unusable("has a count below zero in " + BY_TYPE);
            }
            sum += vehicles > 0 && test.holdsFor(VehicleTypes.idOf(entry)) ? vehicles : 0;
        }
        return sum;
    }

    /** The counts by word are one object, or a list with an object for each word. */
    private static double ebikesByExtension(Station station) throws Unusable {
        JsonNode byWord = station.path(BY_WORD);
        JsonNode found = Stream.concat(
                        Stream.of(station.path(EBIKES)),
                        (byWord.isArray() ? byWord.valueStream() : Stream.of(byWord))
                                .flatMap(words -> Stream.of(words.path("ebike"), words.path("electric"))))
                .filter(member -> !member.isMissingNode())
                .findFirst()
                .orElseThrow(() -> new Unusable("counts no e-bikes in " + BY_TYPE + ", " + EBIKES + " or " + BY_WORD));
        return number(found, "its count of e-bikes");
    }

    private static double number(JsonNode member, String name) throws Unusable {
        double value = JsonValues.number(member);
        if (!Double.isFinite(value)) {
            throw new Unusable("has no number in " + name);
        }
        return value;
    }

    /** Version 1 has 1 and 0, and some publishers quote their flags or leave them out. */
    private static boolean isOn(Station station, String name) throws Unusable {
        JsonNode member = station.path(name);
        return switch (member.isString() ? member.stringValue() : member.toString()) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            case String _ when member.isMissingNode() -> true;
            default -> throw new Unusable("has neither true nor false in " + name);
        };
    }
}
