package io.viewstamp.testkit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Turns off C2 in the JVMs that this one has started. They keep their optimized code, and C1 compiles the rest. A fault
 * makes all of them compile the same new code at once, which takes a quarter of a machine that they share.
 */
public final class OptimizingCompilers {
    /** Without it, a JVM prints each method that C2 omits. */
    public static final String QUIET_OPTION = "-XX:CompileCommand=quiet";

    private static final String DIRECTIVES = "[{match: \"*.*\", c2: {Exclude: true}}]";
    private static final int CONCURRENT_COMMAND_COUNT = 8;

    private OptimizingCompilers() {}

    public static void stopInChildProcesses() throws IOException {
        Path file = Files.writeString(Files.createTempFile("viewstamp-directives", ".json"), DIRECTIVES);
        try {
            ProcessHandle.current()
                    .children()
                    .filter(child -> child.info()
                            .command()
                            .equals(ProcessHandle.current().info().command()))
                    .gather(Gatherers.windowFixed(CONCURRENT_COMMAND_COUNT))
                    .forEach(children -> addDirectives(children, file));
        } finally {
            Files.delete(file);
        }
    }

    private static void addDirectives(List<ProcessHandle> children, Path file) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        List<Process> commands = children.stream()
                .map(child -> ChildProcesses.start(new ProcessBuilder(
                                jcmd,
                                "-J-XX:TieredStopAtLevel=1",
                                "-J-XX:+UseSerialGC",
                                String.valueOf(child.pid()),
                                "Compiler.directives_add",
                                file.toString())
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)))
                .toList();
        for (Process command : commands) {
            int exitCode = command.onExit().join().exitValue();
            if (exitCode != 0) {
                throw new IllegalStateException(jcmd + " ended with exitCode=" + exitCode);
            }
        }
    }
}
