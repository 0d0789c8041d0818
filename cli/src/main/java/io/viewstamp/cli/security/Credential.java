package io.viewstamp.cli.security;

import io.viewstamp.security.Identity;
import io.viewstamp.security.Pem;
import io.viewstamp.security.TlsFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** A certificate and its key, and the names of their files in a certificate directory. */
public record Credential(X509Certificate certificate, PrivateKey key) {
    public static TlsFiles getCaFiles(Path directory) {
        return getFiles(directory, "ca");
    }

    public static TlsFiles getFiles(Path directory, Identity identity) {
        return getFiles(directory, identity.kind().getKey() + "-" + identity.name());
    }

    private static TlsFiles getFiles(Path directory, String baseName) {
        return new TlsFiles(
                directory.resolve("ca.crt"),
                directory.resolve(baseName + ".crt"),
                directory.resolve(baseName + ".key"));
    }

    public static Credential readFiles(TlsFiles files) throws IOException {
        X509Certificate certificate = Pem.parseCertificates(
                        files.certificateFile(), Files.readAllBytes(files.certificateFile()))
                .getFirst();
        return new Credential(
                certificate, Pem.parsePrivateKey(files.keyFile(), Files.readAllBytes(files.keyFile()), certificate));
    }

    /** Writes the key and the certificate, and fails if either file exists. */
    public void writeFiles(TlsFiles files) throws IOException {
        NewFiles.writePrivateFile(files.keyFile(), formatPem(new JcaPKCS8Generator(key, null)));
        NewFiles.writePublicFile(files.certificateFile(), formatPem(certificate));
    }

    private static String formatPem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    /** Omits the key. */
    @Override
    public String toString() {
        return "serial number %X, valid until %s"
                .formatted(
                        certificate.getSerialNumber(), certificate.getNotAfter().toInstant());
    }
}
