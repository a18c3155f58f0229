package org.harbinger.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/** Writes a file that appears only once it is whole and on disk. A failure or a signal leaves no draft behind. */
final class WholeFile {
    private static final int MOST_LINKS = 40;

    /** Closes the stream, and gives the number of sensors written. */
    interface Content {
        long writeTo(OutputStream out) throws IOException;
    }

    private WholeFile() {}

    /** Creates {@code file}, for its owner only. */
    static long create(Path file, Content content) throws IOException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(file + " exists, and a backup never replaces a file");
        }
        return write(file, "rw-------", content);
    }

    /** Creates or replaces what {@code file} names or links to, and keeps who may read it. */
    static long replace(Path file, Content content) throws IOException {
        Path target = file;
        for (int links = 0; Files.isSymbolicLink(target); links++) {
            if (links == MOST_LINKS) {
                throw new IOException(file + " is a loop of links");
            }
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return write(target, Files.exists(target) ? "rw-------" : "rw-rw-rw-", content, StandardCopyOption.ATOMIC_MOVE);
    }

    private static long write(Path file, String permissions, Content content, CopyOption... move) throws IOException {
        Path folder = file.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(folder)) {
            throw new IOException("there is no folder " + folder);
        }
        Path draft = folder.resolve("." + UUID.randomUUID() + ".partial");
        draft.toFile().deleteOnExit();
        Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try {
            long sensors = content.writeTo(Files.newOutputStream(draft));
            if (Files.exists(file)) {
                copyAccess(file, draft);
            }
            sync(draft);
            Files.move(draft, file, move);
            sync(folder);
            return sensors;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static void copyAccess(Path from, Path to) throws IOException {
        PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
        PosixFileAttributeView fresh = Files.getFileAttributeView(to, PosixFileAttributeView.class);
        fresh.setPermissions(old.permissions());
        try {
            fresh.setGroup(old.group());
            fresh.setOwner(old.owner());
        } catch (FileSystemException _) {
            // Only a member may give a file to a group, and only root to another user.
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
