package io.viewstamp.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NonBlockingOutputTest {
    private Process process;

    /** Logs more than the pipe and the queue hold, and exits with a diagnostic at the end of its input. */
    static final class LoggingProgram {
        public static void main(String[] arguments) throws IOException {
            Terminal terminal = Terminal.ofProcess();
            terminal.makeErrorNonBlocking();
            for (int index = 0; index < 4_000; index++) {
                LoggerFactory.getLogger(LoggingProgram.class).error("{}", "x".repeat(1_000));
            }
            System.out.println("logged");
            System.in.readAllBytes();
            terminal.printDiagnostic("exiting");
            System.exit(0);
        }
    }

    @BeforeEach
    void startProgram() throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        process = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), LoggingProgram.class.getName())
                .start();
    }

    @AfterEach
    void killProgram() {
        process.destroyForcibly();
    }

    @Test
    void logsAndExitsAlthoughNobodyReadsTheLog() throws IOException, InterruptedException {
        process.getOutputStream().close();
        assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
        assertThat(process.exitValue()).isZero();
    }

    @Test
    void reportsDroppedOutputAndContinuesOnceTheLogIsRead() throws IOException {
        assertThat(process.inputReader().readLine()).isEqualTo("logged");
        BufferedReader log = process.errorReader();
        assertThat(log.lines().anyMatch(line -> line.startsWith("viewstamp: dropped ")))
                .isTrue();
        process.getOutputStream().close();
        assertThat(log.lines().toList()).endsWith("viewstamp: exiting");
    }
}
