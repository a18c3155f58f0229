package org.harbinger.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members that only some answers have.
 *
 * @param warnings sentences for the app's developer, about a query that was valid but is probably not what was meant
 * @param probability for a count with {@link Query#atLeast}, the chance of so many matches. NaN if too few sensors have any evidence.
 * @param groups for {@link Mode#GROUPS}. The answer's rows are then each group's best.
 * @param grid for a count that asks for one. Only a tile shows it.
 * @param unknown for a search by id, the ids that no sensor has
 */
public record Extras(
        List<String> warnings,
        @Nullable Float probability,
        List<SensorGroup> groups,
        @Nullable TileGrid grid,
        @Nullable List<String> unknown) {
    public static final Extras NONE = new Extras(List.of(), null, List.of(), null, null);

    public boolean isEmpty() {
        return equals(NONE);
    }

    public Extras withWarnings(List<String> warnings) {
        return new Extras(warnings, probability, groups, grid, unknown);
    }

    public Extras withProbability(@Nullable Float probability) {
        return new Extras(warnings, probability, groups, grid, unknown);
    }

    public Extras withGrid(TileGrid grid) {
        return new Extras(warnings, probability, groups, grid, unknown);
    }

    public Extras withGroups(List<SensorGroup> groups) {
        return new Extras(warnings, probability, groups, grid, unknown);
    }

    public Extras withUnknown(@Nullable List<String> unknown) {
        return new Extras(warnings, probability, groups, grid, unknown);
    }
}
