package io.viewstamp.testkit.cluster;

import io.viewstamp.cli.security.CertificateAuthority;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The directory of a secured {@link LocalCluster}: a CA, certificates, and an access file with the client "admin". */
public record ClusterCredentials(Path directory) {
    public static final Identity ADMIN = new Identity(Identity.Kind.CLIENT, "admin");
    public static final String ADMIN_TABLE = "[clients.admin]\nadmin = [\"*\"]\n";

    private static final Duration VALIDITY = Duration.ofDays(30);

    public static ClusterCredentials createDirectory(Path directory) {
        ClusterCredentials credentials = new ClusterCredentials(directory);
        try {
            Files.createDirectories(directory);
            CertificateAuthority.generateAuthority().credential().writeFiles(Credential.getCaFiles(directory));
            Files.writeString(credentials.getAccessFile(), ADMIN_TABLE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        credentials.issueCertificate(ADMIN);
        return credentials;
    }

    public Path getAccessFile() {
        return directory.resolve("access.toml");
    }

    public TlsFiles getFiles(Identity identity) {
        return Credential.getFiles(directory, identity);
    }

    public TlsFiles issueCertificate(Identity identity) {
        return issueCertificate(identity, Instant.now().plus(VALIDITY));
    }

    public TlsFiles issueCertificate(Identity identity, Instant expiry) {
        try {
            new CertificateAuthority(Credential.readFiles(Credential.getCaFiles(directory)))
                    .issueCertificate(identity, List.of("127.0.0.1"), expiry)
                    .writeFiles(getFiles(identity));
            return getFiles(identity);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ClientTls loadClientTls(Identity identity) {
        try {
            return ClientTls.loadFiles(getFiles(identity));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> listServerArguments(String nodeName) {
        TlsFiles files = getFiles(new Identity(Identity.Kind.NODE, nodeName));
        return List.of(
                "--tls-ca=" + files.caFile(),
                "--tls-certificate=" + files.certificateFile(),
                "--tls-key=" + files.keyFile(),
                "--access-file=" + getAccessFile());
    }
}
