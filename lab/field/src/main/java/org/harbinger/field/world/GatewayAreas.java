package org.harbinger.field.world;

/**
 * Divides points among gateways, equally and compactly, by cutting each group across its longer side (a k-d tree). The
 * points are reordered so that each gateway's are consecutive.
 */
final class GatewayAreas {
    private final int points;
    private final int gateways;

    // Each cut is stored under the first gateway on its upper side.
    private final float[] cutMeters;
    private final boolean[] cutsEastWest;

    GatewayAreas(float[] east, float[] north, int points, int gateways) {
        this.points = points;
        this.gateways = gateways;
        this.cutMeters = new float[gateways];
        this.cutsEastWest = new boolean[gateways];
        divide(east, north, 0, gateways);
    }

    /** The first point of a gateway; for one past the last gateway, the number of points. */
    int firstPoint(int gateway) {
        return (int) Math.ceilDiv((long) gateway * points, gateways);
    }

    int gatewayOfPoint(int point) {
        return (int) ((long) point * gateways / points);
    }

    int gatewayAt(float east, float north) {
        int from = 0;
        int to = gateways;
        while (to - from > 1) {
            int middle = (from + to) >>> 1;
            if ((cutsEastWest[middle] ? east : north) < cutMeters[middle]) {
                to = middle;
            } else {
                from = middle;
            }
        }
        return from;
    }

    private void divide(float[] east, float[] north, int fromGateway, int toGateway) {
        if (toGateway - fromGateway < 2) {
            return;
        }
        int middle = (fromGateway + toGateway) >>> 1;
        int from = firstPoint(fromGateway);
        int to = firstPoint(toGateway);
        cutsEastWest[middle] = extent(east, from, to) > extent(north, from, to);
        float[] keys = cutsEastWest[middle] ? east : north;
        select(keys, cutsEastWest[middle] ? north : east, from, to - 1, firstPoint(middle));
        cutMeters[middle] = keys[firstPoint(middle)];
        divide(east, north, fromGateway, middle);
        divide(east, north, middle, toGateway);
    }

    private static float extent(float[] meters, int from, int to) {
        float least = meters[from];
        float most = least;
        for (int i = from; i < to; i++) {
            least = Math.min(least, meters[i]);
            most = Math.max(most, meters[i]);
        }
        return most - least;
    }

    /** Hoare's selection: puts the point of the given rank in its place, with none greater before it. */
    private static void select(float[] keys, float[] others, int first, int last, int rank) {
        while (first < last) {
            float pivot = keys[rank];
            int low = first;
            int high = last;
            while (low <= high) {
                if (keys[low] < pivot) {
                    low++;
                } else if (keys[high] > pivot) {
                    high--;
                } else {
                    swap(keys, low, high);
                    swap(others, low++, high--);
                }
            }
            first = high < rank ? low : first;
            last = rank < low ? high : last;
        }
    }

    private static void swap(float[] values, int i, int j) {
        float held = values[i];
        values[i] = values[j];
        values[j] = held;
    }
}
