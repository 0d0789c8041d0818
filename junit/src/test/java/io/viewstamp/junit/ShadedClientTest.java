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
import java.util.concurrent.CompletableFuture;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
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
        CompletableFuture<Boolean> usesEpoll = new CompletableFuture<>();

        try (NodeProcess node = new NodeProcess("n1", launcher, directory.resolve("n1"));
                ViewstampClient client = ViewstampClient.builder()
                        .endpoints(node.getAddress())
                        .tls(ClientTls.loadFiles(files))
                        .timeout(Duration.ofSeconds(60))
                        // The client's event loop submits the completions of futures.
                        .callbackExecutor(task -> {
                            recordTransport(usesEpoll);
                            task.run();
                        })
                        .build()) {
            node.start(List.of(
                    "--seeds=" + node.getAddress(),
                    "--tls-ca=" + files.caFile(),
                    "--tls-certificate=" + pki.resolve("node-n1.crt"),
                    "--tls-key=" + pki.resolve("node-n1.key"),
                    "--access-file=" + accessFile));
            client.getAdmin().initCluster();

            assertThat(client.getNamespace("default").put("key", "value")).isPositive();
            // The caller submits the completion itself if the response arrives before getAsync returns.
            for (int index = 0; index < 20; index++) {
                assertThat(client.getNamespace("default").getAsync("key").get()).isPresent();
            }
            assertThat(usesEpoll).isCompletedWithValue(true);
            assertThat(Class.forName("io.viewstamp.shaded.io.netty.handler.ssl.OpenSsl")
                            .getMethod("versionString")
                            .invoke(null))
                    .isEqualTo("BoringSSL");
        }
    }

    /** If the current thread is an event loop, records whether it has the relocated epoll handler. */
    private static void recordTransport(CompletableFuture<Boolean> usesEpoll) {
        String prefix = "io.viewstamp.shaded.io.netty.";
        try {
            Object eventLoop = Class.forName(prefix + "util.internal.ThreadExecutorMap")
                    .getMethod("currentExecutor")
                    .invoke(null);
            if (eventLoop == null) {
                return;
            }
            usesEpoll.complete((Boolean) Class.forName(prefix + "channel.IoEventLoop")
                    .getMethod("isIoType", Class.class)
                    .invoke(eventLoop, Class.forName(prefix + "channel.epoll.EpollIoHandler")));
        } catch (ReflectiveOperationException e) {
            usesEpoll.completeExceptionally(e);
        }
    }
}
