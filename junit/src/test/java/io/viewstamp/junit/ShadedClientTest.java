package io.viewstamp.junit;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ViewstampClient;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.TlsFiles;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** This module is the first whose class path has the shaded jar. */
@Timeout(120)
class ShadedClientTest {
    @Test
    void jarHasNoNameThatAnotherLibraryCouldUse() throws Exception {
        try (JarFile jar = new JarFile(new File(ViewstampClient.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI()))) {
            assertThat(jar.stream().filter(entry -> !entry.isDirectory()).map(JarEntry::getName))
                    .filteredOn(name -> !name.startsWith("io/viewstamp/") && !name.startsWith("META-INF/maven/"))
                    .containsExactlyInAnyOrder(
                            "META-INF/MANIFEST.MF",
                            "META-INF/NOTICE",
                            "META-INF/native/libio_viewstamp_shaded_netty_tcnative_linux_x86_64.so",
                            "META-INF/native/libio_viewstamp_shaded_netty_tcnative_linux_aarch_64.so",
                            "META-INF/native/libio_viewstamp_shaded_netty_transport_native_epoll_x86_64.so",
                            "META-INF/native/libio_viewstamp_shaded_netty_transport_native_epoll_aarch_64.so");
        }
    }

    @Test
    void clientUsesTlsOverTheNativeTransport(@TempDir Path directory) throws Exception {
        Path launcher = Distribution.extractFiles(directory);
        Path pki = directory.resolve("pki");
        ProcessBuilder certificates = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                directory + "/lib/cli/*",
                "io.viewstamp.cli.Main",
                "certificates",
                pki.toString(),
                "--node=n1=127.0.0.1",
                "--client=admin");
        assertThat(certificates.start().waitFor()).isZero();
        Path accessFile = Files.writeString(pki.resolve("access.toml"), "[clients.admin]\nadmin = ['*']\n");
        TlsFiles files =
                new TlsFiles(pki.resolve("ca.crt"), pki.resolve("client-admin.crt"), pki.resolve("client-admin.key"));

        try (NodeProcess node = new NodeProcess("n1", launcher, directory.resolve("n1"));
                ViewstampClient client = ViewstampClient.builder()
                        .endpoints(node.getAddress())
                        .tls(ClientTls.loadFiles(files))
                        .timeout(Duration.ofSeconds(60))
                        .build()) {
            node.start(List.of(
                    "--seeds=" + node.getAddress(),
                    "--tls-ca=" + files.caFile(),
                    "--tls-certificate=" + pki.resolve("node-n1.crt"),
                    "--tls-key=" + pki.resolve("node-n1.key"),
                    "--access-file=" + accessFile));
            client.getAdmin().initCluster();

            assertThat(client.getNamespace("default").put("key", "value")).isPositive();
            // The loop is outside its handler while it runs tasks. The timeout of the test ends this wait.
            while (Thread.getAllStackTraces().values().stream()
                    .flatMap(Stream::of)
                    .map(StackTraceElement::getClassName)
                    .noneMatch("io.viewstamp.shaded.io.netty.channel.epoll.EpollIoHandler"::equals)) {
                Thread.sleep(10);
            }
            assertThat(Class.forName("io.viewstamp.shaded.io.netty.handler.ssl.OpenSsl")
                            .getMethod("versionString")
                            .invoke(null))
                    .isEqualTo("BoringSSL");
        }
    }
}
