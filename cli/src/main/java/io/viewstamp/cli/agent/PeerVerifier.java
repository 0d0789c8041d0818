package io.viewstamp.cli.agent;

import io.viewstamp.client.agent.AgentProtocol;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Checks that the process at the other end of a socket is the one that the client describes, and not a proxy. */
final class PeerVerifier {
    private final String bootId;
    private final String pidNamespace;

    PeerVerifier() throws IOException {
        bootId = AgentProtocol.readBootId();
        pidNamespace = AgentProtocol.readPidNamespace("self");
    }

    /**
     * Throws an IOException with the reason for a refusal. The caller must have opened the pidfd of {@code peerPid} already: if
     * this check then passes, that pidfd refers to the described process, or to one that got its pid after its exit.
     */
    void verifyPeer(int peerPid, String clientBootId, String clientNamespace, long clientPid) throws IOException {
        if (!clientBootId.equals(bootId)) {
            throw new IOException("the client runs on another kernel than the agent, as through a proxy");
        }
        boolean isSameProcess = clientNamespace.equals(pidNamespace)
                ? peerPid == clientPid
                : isProcessInNamespace(Integer.toString(peerPid), clientNamespace, clientPid);
        if (!isSameProcess) {
            throw new IOException(
                    "the socket's peer is not the process with pid " + clientPid + ", as through a proxy");
        }
    }

    private static boolean isProcessInNamespace(String peerPid, String clientNamespace, long clientPid)
            throws IOException {
        if (listNestedPids("self").size() != 1) {
            throw new IOException("the agent's /proc belongs to another pid namespace");
        }
        try {
            return AgentProtocol.readPidNamespace(peerPid).equals(clientNamespace)
                    && listNestedPids(peerPid).getLast().equals(Long.toString(clientPid));
        } catch (IOException e) {
            throw new IOException(
                    "the client is in another pid namespace, which the agent can read only as the same user or with"
                            + " CAP_SYS_PTRACE",
                    e);
        }
    }

    /** Returns the pids of {@code process} from the namespace of /proc down to its own. */
    private static List<String> listNestedPids(String process) throws IOException {
        return Files.readAllLines(Path.of("/proc", process, "status"), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.startsWith("NSpid:\t"))
                .map(line -> List.of(line.substring("NSpid:\t".length()).split("\t", -1)))
                .findFirst()
                .orElseThrow(() -> new IOException("/proc/" + process + "/status has no NSpid"));
    }
}
