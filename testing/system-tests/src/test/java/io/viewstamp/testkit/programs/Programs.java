package io.viewstamp.testkit.programs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;

/** Finds the external programs of these tests. Without one, a test is skipped, or fails if CI=true. */
public final class Programs {
    public static final Path EXAMPLES =
            Path.of("../../examples").toAbsolutePath().normalize();

    /** Debian's packages are installed for this interpreter, which need not be the first on the PATH. */
    private static final List<String> PYTHON_CANDIDATES = List.of("python3", "/usr/bin/python3");

    private Programs() {}

    public static boolean hasEtcdctl() {
        return succeeds("etcdctl", "version");
    }

    public static void requireEtcdctl() {
        require(hasEtcdctl(), "etcdctl is absent: apt install etcd-client");
    }

    public static void requireEtcd() {
        require(succeeds("etcd", "--version"), "etcd is absent: apt install etcd-server");
    }

    /** Returns an interpreter that has python-etcd3. */
    public static String requirePython() {
        Optional<String> python = PYTHON_CANDIDATES.stream()
                .filter(name -> succeeds(name, "-c", "import etcd3"))
                .findFirst();
        require(python.isPresent(), "python-etcd3 is absent: apt install python3-etcd3");
        return python.orElseThrow();
    }

    public static void requireNode() {
        require(
                succeeds("node", "-e", "require('etcd3')"),
                "Node.js or the package etcd3 is absent: npm ci --prefix examples/node");
    }

    /** Returns the directory of PostgreSQL's programs. */
    public static Path requirePatroni() {
        File[] versions =
                new File("/usr/lib/postgresql").listFiles(version -> new File(version, "bin/initdb").exists());
        require(
                versions != null && versions.length > 0 && succeeds("patroni", "--version"),
                "Patroni or PostgreSQL is absent: apt install patroni python3-etcd postgresql");
        return versions[0].toPath().resolve("bin");
    }

    public static void requirePromtool() {
        require(succeeds("promtool", "--version"), "promtool is absent: apt install prometheus");
    }

    public static void requireInterpreters() {
        require(succeeds("python3", "--version"), "Python is absent: apt install python3");
        require(succeeds("node", "--version"), "Node.js is absent: apt install nodejs");
    }

    private static void require(boolean isPresent, String reason) {
        if ("true".equals(System.getenv("CI"))) {
            assertThat(isPresent).as(reason).isTrue();
        }
        if (!isPresent) {
            // Surefire counts skipped tests, but does not print their reasons.
            System.err.println("skipping a test: " + reason);
            Assumptions.abort(reason);
        }
    }

    private static boolean succeeds(String... command) {
        try (RunningProgram program = new RunningProgram(List.of(command))) {
            return program.waitForExit() == 0;
        }
    }
}
