package io.viewstamp.cli.security;

import io.netty.util.NetUtil;
import io.viewstamp.cli.command.BaseCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certificates",
        header = "Create a CA, and certificates for nodes and clients.",
        customSynopsis = "viewstamp certificates DIR [--node NAME[=HOST,...]]... [--client NAME]... [OPTIONS]",
        description = "Writes node-NAME.crt and node-NAME.key, or client-NAME.crt and client-NAME.key, into DIR. Uses"
                + " ca.crt and ca.key in DIR, or creates them. Never overwrites a file.")
public final class CertificatesCommand extends BaseCommand {
    @Parameters(paramLabel = "DIR", description = "The output directory.")
    @Nullable
    Path directory;

    @Option(
            names = "--node",
            paramLabel = "NAME[=HOST,...]",
            description = "A node, and the DNS names and IP addresses at which etcd and HTTP clients reach it."
                    + " Default: NAME.")
    @Nullable
    List<String> nodes;

    @Option(names = "--client", paramLabel = "NAME", description = "A client, named as in the access file.")
    @Nullable
    List<String> clients;

    @Option(names = "--ca-directory", paramLabel = "DIR", description = "Use the existing CA in this directory.")
    @Nullable
    Path caDirectory;

    @Option(names = "--validity-days", paramLabel = "N", description = "Default: 365. A new CA has 3650.")
    int validityDays = 365;

    @Override
    protected int run() {
        Path outputDirectory = Objects.requireNonNull(directory);
        if (validityDays < 1 || validityDays > CertificateAuthority.VALIDITY_DAYS) {
            throw CommandException.ofUsage(
                    "--validity-days " + validityDays + " is not between 1 and " + CertificateAuthority.VALIDITY_DAYS);
        }
        Map<Identity, List<String>> hostsByIdentity = parseHolders();
        hostsByIdentity.keySet().forEach(identity -> requireAbsent(Credential.getFiles(outputDirectory, identity)));
        try {
            CertificateAuthority authority = openAuthority(outputDirectory, hostsByIdentity.isEmpty());
            Files.createDirectories(outputDirectory);
            Instant expiry = Instant.now().plus(Duration.ofDays(validityDays));
            for (Map.Entry<Identity, List<String>> holder : hostsByIdentity.entrySet()) {
                writeCredential(
                        authority.issueCertificate(holder.getKey(), holder.getValue(), expiry),
                        Credential.getFiles(outputDirectory, holder.getKey()));
            }
        } catch (FileSystemException e) {
            throw CommandException.ofFile("use", Path.of(String.valueOf(e.getFile())), e);
        } catch (IOException e) {
            throw CommandException.ofUsage(CommandException.describe(e));
        }
        return ExitCode.SUCCESS;
    }

    private CertificateAuthority openAuthority(Path outputDirectory, boolean requireNew) throws IOException {
        TlsFiles files = Credential.getCaFiles(Objects.requireNonNullElse(caDirectory, outputDirectory));
        if (!requireNew && (caDirectory != null || Files.exists(files.certificateFile()))) {
            return new CertificateAuthority(Credential.readFiles(files));
        }
        requireAbsent(files);
        Files.createDirectories(Objects.requireNonNullElse(caDirectory, outputDirectory));
        CertificateAuthority authority = CertificateAuthority.generateAuthority();
        writeCredential(authority.credential(), files);
        return authority;
    }

    private void writeCredential(Credential credential, TlsFiles files) throws IOException {
        credential.writeFiles(files);
        getTerminal().printLine("created " + files.certificateFile() + " and its key: " + credential);
    }

    private static void requireAbsent(TlsFiles files) {
        for (Path file : List.of(files.certificateFile(), files.keyFile())) {
            if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
                throw new CommandException(
                        ExitCode.NEGATIVE,
                        file + " already exists; to renew a certificate, name a new directory and --ca-directory");
            }
        }
    }

    private Map<Identity, List<String>> parseHolders() {
        Map<Identity, List<String>> hostsByIdentity = new LinkedHashMap<>();
        for (String node : Objects.requireNonNullElse(nodes, List.<String>of())) {
            int separatorIndex = node.indexOf('=');
            List<String> hosts = List.of(node.substring(separatorIndex + 1).split(",", -1));
            addHolder(
                    hostsByIdentity,
                    Identity.Kind.NODE,
                    separatorIndex < 0 ? node : node.substring(0, separatorIndex),
                    hosts);
            for (String host : hosts) {
                if (!host.matches("(\\*\\.)?[\\w-]+(\\.[\\w-]+)*")
                        && !(host.matches("[0-9A-Fa-f:.]+") && NetUtil.isValidIpV6Address(host))) {
                    throw CommandException.ofUsage("--node: \"" + host + "\" is not a DNS name or an IP address");
                }
            }
        }
        for (String client : Objects.requireNonNullElse(clients, List.<String>of())) {
            addHolder(hostsByIdentity, Identity.Kind.CLIENT, client, List.of());
        }
        return hostsByIdentity;
    }

    private static void addHolder(
            Map<Identity, List<String>> hostsByIdentity, Identity.Kind kind, String name, List<String> hosts) {
        try {
            if (hostsByIdentity.put(new Identity(kind, name), hosts) != null) {
                throw CommandException.ofUsage("--" + kind.getKey() + " " + name + " is repeated");
            }
        } catch (IllegalArgumentException e) {
            throw CommandException.ofUsage(String.valueOf(e.getMessage()));
        }
    }
}
