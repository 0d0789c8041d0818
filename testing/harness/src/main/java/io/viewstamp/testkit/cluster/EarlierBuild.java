package io.viewstamp.testkit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An earlier version of Viewstamp, as an unpacked release or a built checkout.
 *
 * @param clientJars its Java client, without third-party libraries
 */
public record EarlierBuild(Path launcher, List<Path> clientJars) {
    private static final Pattern CLIENT_JAR = Pattern.compile(
            "(lib|\\.build/[0-9a-f]+)/cli/\\d+-viewstamp-(client|protocol|security|timing)-\\d.*\\.jar");

    private static final int MAX_JAR_DEPTH = 4;

    /** Throws {@link IllegalArgumentException} unless {@code directory} contains exactly one build */
    public static EarlierBuild openDirectory(Path directory) throws IOException {
        Path launcher = directory.toAbsolutePath().resolve("bin/viewstamp");
        if (!Files.isExecutable(launcher)) {
            throw new IllegalArgumentException("directory=" + directory + " has no executable bin/viewstamp");
        }
        Path root = directory.toRealPath();
        try (Stream<Path> files = Files.walk(root, MAX_JAR_DEPTH)) {
            List<Path> jars = files.filter(file ->
                            CLIENT_JAR.matcher(root.relativize(file).toString()).matches())
                    .toList();
            long buildCount = jars.stream().map(Path::getParent).distinct().count();
            if (buildCount != 1) {
                throw new IllegalArgumentException("directory=" + directory + " has " + buildCount
                        + " builds, expected 1; its bin/viewstamp builds a checkout");
            }
            return new EarlierBuild(launcher, jars);
        }
    }

    /** Returns the command that runs this build's {@code viewstamp} with {@code arguments}. */
    public List<String> buildCommand(List<String> jvmOptions, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "JAVA_HOME=" + System.getProperty("java.home"),
                "VIEWSTAMP_JAVA_OPTIONS=" + String.join(" ", jvmOptions),
                launcher.toString()));
        command.addAll(arguments);
        return command;
    }
}
