package io.viewstamp.cli.agent;

import io.viewstamp.client.agent.AgentProtocol;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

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

    /**
     * Returns the first process of the client's pid namespace, or 0 if that is the agent's, or the process is no ancestor. The
     * kernel reports its exit only after that of all others in the namespace. It holds its pid for as long as any of them
     * exists, so a pidfd that is opened afterwards refers to it, or to a process that started after the namespace's end.
     */
    int findContainerPid(int peerPid, String clientNamespace) {
        try {
            String pid = Integer.toString(peerPid);
            while (!clientNamespace.equals(pidNamespace)
                    && AgentProtocol.readPidNamespace(pid).equals(clientNamespace)) {
                if (isProcessInNamespace(pid, clientNamespace, 1)) {
                    return Integer.parseInt(pid);
                }
                pid = readStatusField(pid, "PPid").getFirst();
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(PeerVerifier.class).debug("cannot read an ancestor of pid={}", peerPid, e);
        }
        return 0;
    }

    /**
     * Returns the first process of the client's pid namespace, which adopts its orphans. That is no ancestor of a client that
     * has entered the namespace. The result also has the first processes of namespaces that the agent may not identify.
     */
    List<ProcessHandle> listInitProcesses(int peerPid, String clientNamespace) throws IOException {
        int initPid = clientNamespace.equals(pidNamespace) ? 1 : findContainerPid(peerPid, clientNamespace);
        List<ProcessHandle> processes = (initPid == 0 ? scanInitPids(clientNamespace) : List.of((long) initPid))
                .stream().flatMap(pid -> ProcessHandle.of(pid).stream()).toList();
        if (processes.isEmpty()) {
            throw new IOException("the agent cannot read the first process of the client's pid namespace in /proc");
        }
        return processes;
    }

    private static List<Long> scanInitPids(String clientNamespace) throws IOException {
        try (Stream<Path> entries = Files.list(Path.of("/proc"))) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> Character.isDigit(name.charAt(0)))
                    .filter(pid -> mayBeInNamespace(pid, clientNamespace) && isContainerInit(pid))
                    .map(Long::valueOf)
                    .toList();
        }
    }

    /** The namespace of another user's process is unreadable without CAP_SYS_PTRACE. */
    private static boolean mayBeInNamespace(String pid, String namespace) {
        try {
            return AgentProtocol.readPidNamespace(pid).equals(namespace);
        } catch (IOException e) {
            return true;
        }
    }

    /** Returns false if the process has exited. */
    private static boolean isContainerInit(String pid) {
        try {
            List<String> nestedPids = listNestedPids(pid);
            return nestedPids.size() > 1 && nestedPids.getLast().equals("1");
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the pids of {@code process} from the namespace of /proc down to its own. */
    private static List<String> listNestedPids(String process) throws IOException {
        return readStatusField(process, "NSpid");
    }

    private static List<String> readStatusField(String process, String name) throws IOException {
        String prefix = name + ":\t";
        return Files.readAllLines(Path.of("/proc", process, "status"), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> List.of(line.substring(prefix.length()).split("\t", -1)))
                .findFirst()
                .orElseThrow(() -> new IOException("/proc/" + process + "/status has no " + name));
    }
}
