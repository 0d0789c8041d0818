package io.viewstamp.testkit.process;

import io.viewstamp.cli.Main;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts processes that the kernel kills when this JVM ends, even if they are paused or the JVM is killed. */
public final class ChildProcesses {
    /** The parent-death signal fires when the forking thread ends, so that thread must live as long as the JVM. */
    private static final Executor FORKING_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("child-process-starter").daemon().factory());

    private ChildProcesses() {}

    /**
     * Starts the builder's command, whose pid is that of the returned process. It has its own session, and so its own
     * scheduling group, like a service: Linux balances one group of hundreds of runnable threads poorly.
     */
    public static Process start(ProcessBuilder builder) {
        List<String> command = builder.command();
        builder.command(Stream.concat(Stream.of("setsid", "setpriv", "--pdeathsig", "KILL", "--"), command.stream())
                .toList());
        try {
            return CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return builder.start();
                                } catch (IOException e) {
                                    throw new UncheckedIOException(e);
                                }
                            },
                            FORKING_THREAD)
                    .join();
        } finally {
            builder.command(command);
        }
    }

    /** Returns the start of a command that runs on {@code cores}, or on any if that is empty. */
    public static List<String> buildPinningPrefix(List<Integer> cores) {
        String cpuList = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        return cores.isEmpty() ? List.of() : List.of("taskset", "--cpu-list", cpuList);
    }

    /** Returns the command that runs the viewstamp command under one of the launcher's profiles. */
    public static List<String> buildViewstampCommand(String profile, List<String> jvmOptions, List<String> arguments) {
        // The launcher passes the product's class path; under Maven there is only that of the tests.
        String classPath = System.getProperty("viewstamp.node.classpath", System.getProperty("java.class.path"));
        String archive = System.getProperty("viewstamp.node.archive");
        List<String> allOptions = new ArrayList<>(jvmOptions);
        if (archive != null) {
            allOptions.addFirst("-XX:SharedArchiveFile=" + archive);
        }
        return buildCommand(profile, allOptions, classPath, Main.class, arguments);
    }

    /** Returns the command that runs a class of this JVM's class path under the profile "client" or "tool". */
    public static List<String> buildJavaCommand(
            String profile, List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
        return buildCommand(profile, jvmOptions, System.getProperty("java.class.path"), mainClass, arguments);
    }

    /** Returns the class path of this JVM, preceded by {@code overridingJars}. */
    public static String buildClassPath(List<Path> overridingJars) {
        return overridingJars.stream().map(jar -> jar + File.pathSeparator).collect(Collectors.joining())
                + System.getProperty("java.class.path");
    }

    /** Like {@link #buildJavaCommand}, with another class path. */
    public static List<String> buildCommand(
            String profile, List<String> jvmOptions, String classPath, Class<?> mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readJvmOptions("common"));
        command.addAll(readJvmOptions(profile));
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", classPath, mainClass.getName()));
        command.addAll(arguments);
        return command;
    }

    private static List<String> readJvmOptions(String profile) {
        try (InputStream input = ChildProcesses.class.getResourceAsStream("/jvm/" + profile + ".options")) {
            if (input == null) {
                throw new IllegalArgumentException("profile=" + profile + " has no JVM options file");
            }
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
