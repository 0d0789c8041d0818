package io.viewstamp.security;

import java.nio.file.Path;
import java.util.List;

/**
 * The PEM files of one node or client.
 *
 * @param caFile one or more trusted CA certificates
 * @param certificateFile the holder's certificate, then any intermediate ones
 * @param keyFile an unencrypted PKCS#8 key
 */
public record TlsFiles(Path caFile, Path certificateFile, Path keyFile) {
    List<Path> listPaths() {
        return List.of(caFile, certificateFile, keyFile);
    }
}
