package org.harbinger.cluster;

import java.util.Comparator;

/**
 * The process that goes by a server's name. Servers hear only one for each name, or two would vote from one seat.
 *
 * @param folder the random id of its data folder, which is even only if the folder is from 0.1.0; 0 if it is not known
 * @param tenure 0 at first, and higher each time that the name passes to another folder or address
 */
public record Holder(String server, String address, long folder, long tenure) {
    /** The tenure of an address that the operator gave, and that the server itself has yet to confirm. */
    public static final long HEARSAY = -1;

    private static final Comparator<Holder> RANK = Comparator.comparingLong(Holder::tenure)
            .thenComparingLong(Holder::folder)
            .thenComparing(Holder::address);

    /** Whether {@code known} describes this process, as far as it goes. */
    public boolean is(Holder known) {
        return address.equals(known.address) && (folder == known.folder || known.folder == 0);
    }

    /** Every server ranks two claims alike. A process that has never been given the name displaces only hearsay. */
    public boolean outranks(Holder other) {
        return tenure > other.tenure || (tenure > 0 && RANK.compare(this, other) > 0);
    }

    /** Whether its folder was in use before folders had ids, so that the metadata may know it by none. */
    public boolean predatesIds() {
        return folder % 2 == 0;
    }

    public Holder withTenure(long newTenure) {
        return new Holder(server, address, folder, newTenure);
    }
}
