package org.harbinger.cluster.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import org.harbinger.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * As much of a file as the disk gives back. A missing file is empty.
 *
 * @param unreadable whether a read error cut it short
 */
@SuppressWarnings("ArrayRecordComponent") // A segment is too large to copy, and records are never compared.
record FileContents(byte[] bytes, boolean unreadable) {
    private static final Logger LOG = LoggerFactory.getLogger(FileContents.class);

    /** @param replaceable whether the contents can be had elsewhere: see {@link #passOver} */
    static FileContents read(Disk disk, String name, boolean replaceable) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (InputStream in = disk.read(name)) {
            in.transferTo(bytes);
        } catch (NoSuchFileException missing) {
            return new FileContents(new byte[0], false);
        } catch (IOException failure) {
            passOver(name, failure, replaceable);
            return new FileContents(bytes.toByteArray(), true);
        }
        return new FileContents(bytes.toByteArray(), false);
    }

    /**
     * Accepts a read error as damage, unless going on would throw away what may yet be read: the only copy, or a file
     * that merely has the wrong owner.
     */
    static void passOver(String name, IOException failure, boolean replaceable) throws IOException {
        if (failure instanceof AccessDeniedException) {
            throw new IOException(
                    name + " in the data folder may not be read by this user; correct its owner", failure);
        }
        if (!replaceable) {
            throw new IOException(
                    name + " in the data folder cannot be read (" + failure.getMessage()
                            + "), and no other server has a copy; copy the folder to a sound disk, or move the file"
                            + " away to go on without what it holds",
                    failure);
        }
        LOG.warn("{} cannot be read, and counts as damaged: {}", name, failure.getMessage());
    }
}
