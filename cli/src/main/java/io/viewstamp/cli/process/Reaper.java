package io.viewstamp.cli.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The shell process that is the parent of a command and of its orphaned descendants. See reaper.sh. */
final class Reaper {
    /** These must not reach the JVM of {@link SubreaperLauncher}, and may hold secrets, so they are no arguments. */
    private static final List<String> JVM_VARIABLES = List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    /** bash would replace their values with its own options. */
    private static final List<String> SHELL_VARIABLES = List.of("SHELLOPTS", "BASHOPTS");

    /** bash resets or removes these when it starts. The last shell restores them from VIEWSTAMP_CALLER_NAME. */
    private static final List<String> RESET_VARIABLES = List.of(
            "BASH",
            "BASHPID",
            "BASH_ARGV0",
            "BASH_COMMAND",
            "BASH_EXECUTION_STRING",
            "BASH_SUBSHELL",
            "BASH_VERSION",
            "COMP_WORDBREAKS",
            "EPOCHREALTIME",
            "EPOCHSECONDS",
            "HISTCMD",
            "IFS",
            "LINENO",
            "OPTERR",
            "OPTIND",
            "PS1",
            "PS2",
            "PS4",
            "RANDOM",
            "SRANDOM");

    private static final String EXIT_CODE_PREFIX = "exit_code=";

    private Reaper() {}

    /** The command gets this JVM's environment with the caller's locale, and {@code addedEnvironment}. */
    static ProcessBuilder createBuilder(
            List<String> command, Map<String, String> addedEnvironment, Map<String, String> tokenVariables)
            throws IOException {
        Path directoryLink = Path.of("/proc/" + ProcessHandle.current().pid() + "/cwd");
        // A JVM cannot start in a directory that was deleted. One that the user cannot enter can only be inherited.
        boolean inheritsDirectory =
                !Files.isExecutable(directoryLink) || Files.exists(Files.readSymbolicLink(directoryLink));
        ProcessBuilder builder = new ProcessBuilder(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "-Xmx32m",
                "-Xrs",
                "-cp",
                Stream.of(System.getProperty("java.class.path").split(":", -1))
                        .map(entry -> Path.of(entry).toAbsolutePath().toString())
                        .collect(Collectors.joining(":")),
                SubreaperLauncher.class.getName(),
                inheritsDirectory ? "" : directoryLink.toString(),
                "bash",
                "--norc",
                "-p", // Ignores BASH_ENV and exported functions.
                "-c",
                Scripts.readScript("token.sh") + Scripts.readScript("reaper.sh"),
                "viewstamp-reaper",
                Long.toString(ProcessHandle.current().pid()));
        if (!inheritsDirectory) {
            builder.directory(Path.of("/").toFile());
        }
        Map<String, String> environment = builder.environment();
        environment.putAll(addedEnvironment);
        for (String name : JVM_VARIABLES) {
            String value = environment.remove(name);
            if (value != null) {
                environment.put("VIEWSTAMP_SAVED_" + name, value);
            }
        }
        for (String name : RESET_VARIABLES) {
            String value = environment.get(name);
            if (value != null) {
                environment.put("VIEWSTAMP_CALLER_" + name, value);
            }
        }
        // The last shell would run this file before the watchdog exists, with the streams of the command.
        String startupFile = environment.remove("BASH_ENV");
        if (startupFile != null) {
            environment.put("VIEWSTAMP_CALLER_BASH_ENV", startupFile);
        }
        Map<String, String> commandEnvironment = new HashMap<>(environment);
        ProcessLocale.restoreCallerLocale(commandEnvironment);
        SHELL_VARIABLES.forEach(environment::remove);
        builder.command().addAll(buildEnvCommand(environment, commandEnvironment));
        builder.command().addAll(command);
        // The script does not export these.
        environment.putAll(tokenVariables);
        return builder;
    }

    /** Returns the env(1) command that changes the environment {@code current} into {@code target}. */
    private static List<String> buildEnvCommand(Map<String, String> current, Map<String, String> target) {
        List<String> command = new ArrayList<>(List.of("env"));
        current.keySet().stream()
                .filter(name -> !target.containsKey(name))
                .forEach(name -> command.addAll(List.of("-u", name)));
        target.forEach((name, value) -> {
            if (!value.equals(current.get(name))) {
                command.add(name + "=" + value);
            }
        });
        return command;
    }

    /** Returns the command's exit code once it has ended, even while its descendants keep {@code reaper} running. */
    static OptionalInt findExitCode(Process reaper) {
        String name;
        try {
            name = Files.readString(Path.of("/proc/" + reaper.pid() + "/comm")).strip();
        } catch (IOException e) {
            name = ""; // The reaper has exited.
        }
        if (!reaper.isAlive()) {
            return OptionalInt.of(reaper.exitValue());
        }
        return name.startsWith(EXIT_CODE_PREFIX)
                ? OptionalInt.of(Integer.parseInt(name.substring(EXIT_CODE_PREFIX.length())))
                : OptionalInt.empty();
    }
}
