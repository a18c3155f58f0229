package org.harbinger.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.harbinger.api.Query;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.SensorsBody;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of a command that describes a query. They are the API's parameters, and go through the server's own parser. */
final class QueryOptions {
    private static final List<List<String>> PARAMETERS = List.of(
            List.of("kind", "KIND", "parking-bay, bike-dock, air-monitor, river-gauge, or one that was added."),
            List.of("lat", "DEGREES", "The centre of a circle."),
            List.of("lon", "DEGREES", "The centre of a circle."),
            List.of("radius", "DISTANCE", "Such as 500m or 2km."),
            List.of("bbox", "W,S,E,N", "A box instead of a circle. With neither, everywhere."),
            List.of("gte", "VALUE", "At least. In any end, @KEY stands for each sensor's own attribute."),
            List.of("gt", "VALUE", "Above."),
            List.of("lte", "VALUE", "At most."),
            List.of("lt", "VALUE", "Below."),
            List.of("in_s", "SECONDS", "Ask about this much later, up to 3600. Nothing is then verified."),
            List.of("at", "TIME", "Or about a time in the next hour, such as 2027-01-04T08:15:00Z."),
            List.of(
                    "mode",
                    "MODE",
                    "reliable (every sensor; the default), any (sure matches nearby), top (the nearest matches), count or groups."),
            List.of("group_by", "KEY", "With --mode groups, the attribute whose values are the groups."),
            List.of("at_least", "N", "With --mode groups or count, gives the chance of at least this many matches."),
            List.of("limit", "N", "How many matches any or top finds, or how many likely groups."),
            List.of("wait_ms", "MS", "How long to wait for sensors, from 0 to 4000."),
            List.of(
                    "slack_m",
                    "METERS",
                    "With --mode any (default 25) or top, take a match this much farther if that spares a read."),
            List.of("max_age_s", "SECONDS", "Read a sensor whose last reading is older, or else leave it unchecked."),
            List.of("where", "KEY=VALUE,...", "Only sensors with these attributes. KEY.in=A,B takes either value."),
            List.of("demand", "DEMAND", "none causes no read, now or later."),
            List.of("confidence", "P", "Accept a forecast at this probability; 1 asks for verified matches."),
            List.of("reject_below", "P", "Leave out sensors under this probability."));

    /** Gives a command an option for each parameter of a search. */
    static final class OfSearch implements CommandLine.IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec spec) {
            return addAllBut(List.of(), spec);
        }
    }

    /** The same for a watch. */
    static final class OfWatch implements CommandLine.IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec spec) {
            return addAllBut(List.of("mode", "limit", "wait_ms", "slack_m", "group_by", "at_least"), spec);
        }
    }

    @Spec(Spec.Target.MIXEE)
    @Nullable
    CommandSpec spec;

    @Option(
            names = "--intersects",
            paramLabel = "FILE",
            description = "A GeoJSON file with polygons or a route, instead of a circle or a box.")
    @Nullable
    Path geoJson;

    @Option(
            names = "--buffer-m",
            paramLabel = "METRES",
            description = "How far from the route or the polygons a sensor may be. A route needs it.")
    double bufferMeters;

    private static CommandSpec addAllBut(List<String> unwanted, CommandSpec spec) {
        for (List<String> parameter : PARAMETERS) {
            if (!unwanted.contains(parameter.get(0))) {
                spec.addOption(OptionSpec.builder(optionFor(parameter.get(0)))
                        .type(String.class)
                        .paramLabel(parameter.get(1))
                        .description(parameter.get(2))
                        .build());
            }
        }
        return spec;
    }

    Query query() throws IOException {
        return query(List.of());
    }

    /** With some ids, it is a search of those. */
    Query query(List<String> ids) throws IOException {
        StringJoiner given = new StringJoiner("&");
        for (List<String> parameter : PARAMETERS) {
            OptionSpec option = Objects.requireNonNull(spec).findOption(optionFor(parameter.get(0)));
            String value = option == null ? null : option.getValue();
            BadUsage.unless(
                    value != null || !ids.isEmpty() || !parameter.get(0).equals("kind"), "--kind", "is required");
            if (value != null && parameter.get(0).equals("where")) {
                // A comma starts the next pair only if an equals sign follows, and otherwise belongs to a list.
                for (String pair : value.split(value.contains(".in=") ? ",(?=[^,]*=)" : ",", -1)) {
                    given.add("where." + Url.encode(pair).replaceFirst("%3D", "="));
                }
            } else if (value != null) {
                given.add(parameter.get(0) + "=" + Url.encode(value));
            }
        }
        Parameters parameters = new Url(SearchUrl.PATH, given.toString()).parameters();
        if (!ids.isEmpty()) {
            BadUsage.unless(geoJson == null && bufferMeters == 0, "--id", "cannot be used together with a shape");
            return BadUsage.unlessUnderstood(() -> SearchUrl.parse(parameters, SensorsBody.alike(ids, parameters)));
        }
        if (geoJson == null) {
            BadUsage.unless(bufferMeters == 0, "--buffer-m", "works only with --intersects");
            return BadUsage.unlessUnderstood(() -> SearchUrl.parse(parameters));
        }
        try (InputStream file = Files.newInputStream(geoJson)) {
            var shape = SearchBody.parseGeoJson(file, bufferMeters);
            return BadUsage.unlessUnderstood(() -> SearchUrl.parse(parameters, shape));
        }
    }

    private static String optionFor(String parameter) {
        return "--" + parameter.replace('_', '-');
    }
}
