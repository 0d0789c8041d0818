package io.viewstamp.cli.node;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.security.AccessFile;
import io.viewstamp.cli.security.AccessFileRevocations;
import io.viewstamp.cli.security.FileWriterMonitor;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that secure all listeners of a node. */
final class SecurityOptions {
    static final String OPTION_NAMES = "--tls-ca, --tls-certificate, --tls-key and --access-file";

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "The CAs of nodes and clients.")
    @Nullable
    Path caFile;

    @Option(names = "--tls-certificate", paramLabel = "FILE", description = "The node certificate for --name.")
    @Nullable
    Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The key of that certificate.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--access-file",
            paramLabel = "FILE",
            description = "The clients and their rights. This and the TLS files are reloaded when they change.")
    @Nullable
    Path accessFile;

    boolean isEnabled() {
        return caFile != null || certificateFile != null || keyFile != null || accessFile != null;
    }

    /** Returns null unless {@link #isEnabled}. */
    @Nullable
    NodeSecurity startSecurity(String nodeName) {
        if (!isEnabled()) {
            return null;
        }
        TlsFiles files = new TlsFiles(
                requireFile("--tls-ca", caFile),
                requireFile("--tls-certificate", certificateFile),
                requireFile("--tls-key", keyFile));
        Path file = requireFile("--access-file", accessFile);
        try {
            NodeSecurity security = NodeSecurity.start(
                    nodeName, files, file, AccessFile::parsePolicy, AccessFileRevocations::applyRevocations);
            security.setIncompleteAccessFileCheck(new FileWriterMonitor(file, System::nanoTime)::isWriteInProgress);
            return security;
        } catch (IOException e) {
            throw CommandException.ofUsage(CommandException.describe(e));
        }
    }

    private static Path requireFile(String optionName, @Nullable Path file) {
        if (file == null) {
            throw CommandException.ofUsage(optionName + " is missing; " + OPTION_NAMES + " must be given together");
        }
        return file;
    }
}
