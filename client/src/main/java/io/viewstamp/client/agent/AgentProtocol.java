package io.viewstamp.client.agent;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.SessionSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** The lines on an agent's socket, without their line feeds. docs/reference/protocol.md specifies them. */
public final class AgentProtocol {
    public static final String SOCKET_VARIABLE = "VIEWSTAMP_AGENT";
    public static final String VERSION = "1";
    public static final String HELLO = "hello";
    public static final String REGISTER = "register";
    public static final String UNREGISTER = "unregister";
    public static final String ACCEPTED = "ok";
    public static final String REFUSED_PREFIX = "refused ";
    public static final int MAX_LINE_BYTES = 512;

    private AgentProtocol() {}

    /** Returns the path of the FIFO to which a supervisor's reaper writes its tree token. */
    public static Path getTokenPipe(Path socket) {
        return Path.of(socket + ".fifo");
    }

    public static String readBootId() throws IOException {
        return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    }

    /** {@code process} is a pid or "self". */
    public static String readPidNamespace(String process) throws IOException {
        return Files.readSymbolicLink(Path.of("/proc", process, "ns", "pid")).toString();
    }

    /** {@code treeToken} is empty unless this process supervises others. */
    static String formatHello(String treeToken) throws IOException {
        String pid = Long.toString(ProcessHandle.current().pid());
        return String.join(" ", HELLO, VERSION, readBootId(), readPidNamespace("self"), pid, treeToken)
                .strip();
    }

    static String formatSession(String verb, ReportExitRequest report) {
        return String.join(
                " ",
                verb,
                report.getNamespace(),
                Long.toString(report.getGroupId()),
                Long.toString(report.getSession().getSessionId()),
                Long.toString(report.getSession().getGeneration()),
                HexFormat.of().formatHex(report.getSecret().toByteArray()));
    }

    /** Parses the words of a register or unregister line. The message of the exception contains no secret. */
    public static ReportExitRequest parseSession(List<String> words) {
        if (words.size() < 6) {
            throw new IllegalArgumentException(words.get(0) + " has " + (words.size() - 1) + " arguments instead of 5");
        }
        if (!NamespaceNames.isValid(words.get(1))) {
            throw new IllegalArgumentException("NAMESPACE is not a valid name");
        }
        String secret = words.get(5);
        if (secret.length() != 2 * SessionSecrets.SECRET_BYTES
                || !secret.chars().allMatch(HexFormat::isHexDigit)) {
            throw new IllegalArgumentException(
                    "SECRET must have " + 2 * SessionSecrets.SECRET_BYTES + " hexadecimal digits");
        }
        return ReportExitRequest.newBuilder()
                .setNamespace(words.get(1))
                .setGroupId(parseNumber("GROUP_ID", words.get(2)))
                .setSession(SessionRef.newBuilder()
                        .setSessionId(parseNumber("SESSION_ID", words.get(3)))
                        .setGeneration(parseNumber("GENERATION", words.get(4))))
                .setSecret(ByteString.copyFrom(HexFormat.of().parseHex(secret)))
                .build();
    }

    public static long parseNumber(String name, String word) {
        try {
            return Long.parseLong(word);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(name + " is not a decimal number of 64 bits", e);
        }
    }
}
