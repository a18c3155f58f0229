package org.harbinger.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.client.HarbingerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "search",
        description = "Finds sensors whose reading is in a range. An app's key is read from HARBINGER_API_KEY.",
        modelTransformer = QueryOptions.OfSearch.class,
        footer = "  harbinger search --kind bike-dock --lat 51.5 --lon -0.12 --radius 2km --gte 5")
final class SearchCommand implements Callable<Integer> {
    @Mixin
    QueryOptions options = new QueryOptions();

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "A sensor of any kind, in place of an area. Repeat it for more, up to 1000.")
    List<String> ids = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Query query = options.query(ids);
        List<Answer> pages = new ArrayList<>();
        try (HarbingerClient client = cluster.connect()) {
            client.newSession().forEachPage(query, pages::add).join();
        }
        new AnswerPrinter(query, System::nanoTime, System.out).print(pages);
        pages.getFirst().extras().warnings().forEach(warning -> System.err.println("Warning: " + warning));
        Objects.requireNonNullElse(pages.getFirst().extras().unknown(), List.<String>of())
                .forEach(id -> System.err.println("No sensor has the id " + id));
        if (pages.stream().allMatch(Answer::complete)) {
            return 0;
        }
        System.err.println("This answer is incomplete: part of the index is unavailable. See `harbinger status`.");
        return 1;
    }
}
