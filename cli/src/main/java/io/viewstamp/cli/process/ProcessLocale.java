package io.viewstamp.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The launcher runs the JVM in C.UTF-8, so that the bytes of an argument mean the same text for every caller. */
public final class ProcessLocale {
    /** The launcher passes the caller's value of each as the system property viewstamp.caller.NAME. */
    private static final List<String> OVERRIDDEN_VARIABLES = List.of("LC_ALL", "LANGUAGE");

    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private ProcessLocale() {}

    /** Describes the first of this process's {@code arguments} that the JVM could not decode as UTF-8. */
    public static Optional<String> findDecodingError(String[] arguments) {
        String encoding = System.getProperty("sun.jnu.encoding", UTF_8.name());
        for (String argument : arguments) {
            if (!encoding.equals(UTF_8.name()) && argument.getBytes(UTF_8).length != argument.length()) {
                return Optional.of("argument \"" + argument + "\" is not ASCII, and the JVM decodes arguments as "
                        + encoding + "; install the locale C.UTF-8");
            }
            if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0 && !isCommandLineUtf8()) {
                return Optional.of("argument \"" + argument + "\" is not valid UTF-8");
            }
        }
        return Optional.empty();
    }

    /** Gives a child's {@code environment} the locale with which the launcher was called. */
    static void restoreCallerLocale(Map<String, String> environment) {
        for (String name : OVERRIDDEN_VARIABLES) {
            String value = System.getProperty("viewstamp.caller." + name);
            if (value != null) {
                environment.compute(name, (_, _) -> value.isEmpty() ? null : value);
            }
        }
    }

    private static boolean isCommandLineUtf8() {
        try {
            return !Files.readString(Path.of("/proc/self/cmdline"), UTF_8).isEmpty();
        } catch (IOException e) {
            return false;
        }
    }
}
