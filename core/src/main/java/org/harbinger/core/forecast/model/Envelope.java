package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.harbinger.api.Family;
import org.harbinger.api.Refusal;

/** The frame of each stored forecast format: a letter, a version, the family, the content, and a CRC32C of those. */
public enum Envelope {
    /** Version 2 lacked the time of the anchor, and had narrowed a last reading from history to a float. */
    SENSOR_MODEL('S', 2, 3, "model"),
    KIND_MODEL('K', 2, 2, "kind model"),
    /** Two whole kind models: one as it was uploaded, and what a shard has made of it since. */
    CORRECTED_KIND_MODEL('C', 1, 1, "kind model"),
    /**
     * Version 3 had one liveliness and a watch for storms in place of what neighbours share. Version 4 ended before the
     * onset and the evidence that districts keep besides their hypotheses. Version 5 ended before the terms of their outlooks.
     * Version 6 had each hypothesis's {@code Extent} in the place of its {@code Corroboration}. Version 7 ended before the
     * {@link KindSwing} and the districts' {@code SeenChanges}.
     */
    SHARED_STATE('F', 3, 8, "forecast state"),
    CALIBRATION('P', 1, 1, "calibration");

    static final int HEADER_BYTES = 3;

    private final byte letter;
    /** The oldest version that is read, and the one that is written. */
    private final int oldest;

    private final byte version;

    private final String title;

    Envelope(char letter, int oldest, int version, String title) {
        this.oldest = oldest;
        this.letter = (byte) letter;
        this.version = (byte) version;
        this.title = title;
    }

    /** A buffer that is ready for up to {@code contentBytes}, and then for {@link #seal}. */
    public ByteBuffer begin(Family family, int contentBytes) {
        return begin(version, family, contentBytes);
    }

    /** The same, for a version that an earlier release can read. */
    public ByteBuffer begin(int written, Family family, int contentBytes) {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + contentBytes + Integer.BYTES);
        return out.put(letter).put((byte) written).put(familyCode(family));
    }

    public static byte[] seal(ByteBuffer out) {
        byte[] bytes = new byte[out.position() + Integer.BYTES];
        out.get(0, bytes);
        ByteBuffer.wrap(bytes).putInt(out.position(), checksum(bytes));
        return bytes;
    }

    /** The content, or a {@link Refusal} that says what is wrong. */
    public ByteBuffer open(Family family, byte[] bytes) {
        int contentBytes = bytes.length - HEADER_BYTES - Integer.BYTES;
        require(contentBytes >= 0 && bytes[0] == letter, "is not in Harbinger's format for it");
        if (bytes[1] < oldest || bytes[1] > version) {
            throw Refusal.invalid(title, "has format version " + bytes[1] + ", and this server reads " + version);
        }
        ByteBuffer in = ByteBuffer.wrap(bytes);
        require(in.getInt(bytes.length - Integer.BYTES) == checksum(bytes), "is damaged: its checksum is wrong");
        require(bytes[2] == familyCode(family), "was fitted for a kind of another family");
        return in.position(HEADER_BYTES).limit(HEADER_BYTES + contentBytes);
    }

    /** Whether some bytes claim to be in this format. */
    boolean frames(byte[] bytes) {
        return bytes.length > HEADER_BYTES && bytes[0] == letter;
    }

    /** The family that some bytes claim to be for. */
    public Family familyOf(byte[] bytes) {
        require(bytes.length >= HEADER_BYTES, "is not in Harbinger's format for it");
        return Arrays.stream(Family.values())
                .filter(family -> familyCode(family) == bytes[2])
                .findFirst()
                .orElse(Family.CONTINUOUS);
    }

    /** Of bytes that {@link #open} has accepted. */
    public static int versionOf(byte[] bytes) {
        return bytes[1];
    }

    public void require(boolean valid, String problem) {
        Refusal.require(valid, title, problem);
    }

    private static byte familyCode(Family family) {
        return switch (family) {
            case TWO_STATE -> 0;
            case COUNT -> 1;
            case CONTINUOUS -> 2;
        };
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, bytes.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
