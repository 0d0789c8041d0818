package io.viewstamp.cli.security;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Writes files that must not exist yet. Each has its permissions from its creation on. */
final class NewFiles {
    private NewFiles() {}

    static void writePrivateFile(Path file, String text) throws IOException {
        writeFile(file, text, "rw-------");
    }

    static void writePublicFile(Path file, String text) throws IOException {
        writeFile(file, text, "rw-r--r--");
    }

    private static void writeFile(Path file, String text, String permissions) throws IOException {
        try (FileChannel channel = FileChannel.open(
                file,
                Set.of(CREATE_NEW, WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)))) {
            Channels.newOutputStream(channel).write(text.getBytes(StandardCharsets.US_ASCII));
            channel.force(true);
        }
    }
}
