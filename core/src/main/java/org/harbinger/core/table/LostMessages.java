package org.harbinger.core.table;

/**
 * What one sensor with a heartbeat has shown of the messages that it loses. Replicas count alike, so it has only whole numbers. Each
 * pair is halved when its total reaches {@link #MOST}, so the old fades.
 *
 * @param heartbeats how many were due
 * @param missed how many of those did not come
 * @param changes how many changes of its value are known
 * @param unannounced how many of those only a heartbeat or a read has shown
 */
public record LostMessages(int heartbeats, int missed, int changes, int unannounced) {

    private static final int MOST = 128;

    public static LostMessages of(int packed) {
        return new LostMessages(packed & 0xFF, packed >>> 8 & 0xFF, packed >>> 16 & 0xFF, packed >>> 24);
    }

    public int packed() {
        return heartbeats | missed << 8 | changes << 16 | unannounced << 24;
    }

    public LostMessages withHeartbeat(boolean came) {
        int shift = heartbeats >= MOST ? 1 : 0;
        return new LostMessages((heartbeats >> shift) + 1, (missed >> shift) + (came ? 0 : 1), changes, unannounced);
    }

    public LostMessages withChange(boolean announced) {
        int shift = changes >= MOST ? 1 : 0;
        return new LostMessages(
                heartbeats, missed, (changes >> shift) + 1, (unannounced >> shift) + (announced ? 0 : 1));
    }
}
