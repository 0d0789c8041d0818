package io.viewstamp.cli.agent;

import io.viewstamp.client.agent.AgentProtocol;
import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** An agent's socket and its FIFO for tree tokens. All users may write to both, so the directory controls the access. */
record SocketFiles(Path path, Object fileKey, int listener, int tokenPipe) {
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int SOCKET_TYPE = 0xC000;
    private static final int FIFO_TYPE = 0x1000;

    /** Replaces the files of an agent that has ended, and no others. */
    static SocketFiles create(SystemCalls system, Path path) throws IOException {
        if (path.toString().getBytes(StandardCharsets.UTF_8).length > SystemCalls.MAX_SOCKET_PATH_BYTES) {
            throw new IOException("a socket's path has at most " + SystemCalls.MAX_SOCKET_PATH_BYTES + " bytes");
        }
        Path pipePath = AgentProtocol.getTokenPipe(path);
        boolean socketExists = checkFileType(path, SOCKET_TYPE, "socket");
        checkFileType(pipePath, FIFO_TYPE, "FIFO");
        if (socketExists && hasListener(path)) {
            throw new IOException("another process listens there");
        }
        Path directory = path.toAbsolutePath().getParent();
        if (directory != null && !Files.isDirectory(directory)) {
            try {
                Files.createDirectories(directory);
            } catch (FileAlreadyExistsException e) {
                throw new IOException(e.getFile() + " exists and is not a directory", e);
            }
        }
        deleteFiles(path);
        int tokenPipe = system.createFifo(pipePath);
        Files.setPosixFilePermissions(pipePath, PosixFilePermissions.fromString("rw--w--w-"));
        int listener = system.listen(path);
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-rw-rw-"));
        return new SocketFiles(path, readFileKey(path), listener, tokenPipe);
    }

    /** Another agent can start on the same path once someone has deleted this socket, and must keep its files. */
    void deleteUnlessReplaced() throws IOException {
        if (Files.exists(path) && readFileKey(path).equals(fileKey)) {
            deleteFiles(path);
        }
    }

    /** The listener keeps its inode allocated, so no later file has the same key. */
    private static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    private static void deleteFiles(Path path) throws IOException {
        Files.deleteIfExists(AgentProtocol.getTokenPipe(path));
        Files.deleteIfExists(path);
    }

    /** Returns false if the file does not exist. */
    private static boolean checkFileType(Path file, int expectedType, String typeName) throws IOException {
        boolean exists = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
        if (exists
                && ((int) Files.getAttribute(file, "unix:mode", LinkOption.NOFOLLOW_LINKS) & FILE_TYPE_MASK)
                        != expectedType) {
            throw new IOException(file + " exists and is not a " + typeName);
        }
        return exists;
    }

    private static boolean hasListener(Path path) throws IOException {
        try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
            channel.configureBlocking(false);
            channel.connect(UnixDomainSocketAddress.of(path));
            return true;
        } catch (ConnectException e) {
            return false;
        }
    }
}
