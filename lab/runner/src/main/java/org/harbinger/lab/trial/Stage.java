package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Refusal;
import org.harbinger.api.WireNames;
import org.harbinger.lab.plain.Sending;

/**
 * A spell of steady traffic after a scenario has ended. A list of them takes a scaling curve from one growing cluster.
 *
 * @param servers how many are running. Those beyond the last stage's start with this one, and are sent queries from the next.
 */
public record Stage(int seconds, int servers, Sending.Client client, double queriesPerSecond) {
    public Stage {
        Refusal.require(
                seconds > 0 && servers > 0 && queriesPerSecond > 0, "--stages", "must hold only positive numbers");
    }

    /** Reads lines such as {@code 15 12 plain 40000}, less blank ones and those that begin with {@code #}. */
    public static List<Stage> read(Path file) throws IOException {
        List<Stage> stages = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            if (!line.isBlank() && !line.startsWith("#")) {
                Refusal.require(
                        line.strip().matches("\\d{1,5}\\s+\\d{1,5}\\s+\\S+\\s+\\d{1,8}"),
                        "--stages",
                        "must have seconds, servers, a client and a rate on each line, unlike '" + line + "'");
                String[] words = line.strip().split("\\s+", -1);
                stages.add(new Stage(
                        Integer.parseInt(words[0]),
                        Integer.parseInt(words[1]),
                        WireNames.parse(Sending.Client.class, "--stages", words[2]),
                        Integer.parseInt(words[3])));
            }
        }
        return stages;
    }
}
