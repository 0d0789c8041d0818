package io.viewstamp.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The primary of view 0 holds the commands a, b and c. A later view has committed x after a. */
class LogPrefixInvariantTest {
    private final LogPrefixInvariant invariant =
            new LogPrefixInvariant(Map.of(1L, new byte[] {'a'}, 2L, new byte[] {'x'}));

    @BeforeEach
    void recordPrimaryLog() {
        assertThat(invariant.findViolation("A", createReplica("abc", 1))).isNull();
    }

    @Test
    void acceptsAPrefix() {
        assertThat(invariant.findViolation("B", createReplica("ab", 1))).isNull();
    }

    @Test
    void rejectsALongerLog() {
        assertThat(invariant.findViolation("B", createReplica("abcd", 1))).contains("longer log", "opNumber=3");
    }

    @Test
    void rejectsAnotherUncommittedEntry() {
        assertThat(invariant.findViolation("B", createReplica("abd", 1))).contains("differs", "opNumber=3");
    }

    @Test
    void rejectsACommittedEntryOfALaterView() {
        assertThat(invariant.findViolation("B", createReplica("ax", 2))).contains("differs", "opNumber=2");
    }

    @Test
    void recordsTheLogOfARecoveringPrimaryAtStartView() {
        invariant.recordPrimaryLog(createReplica("abde", 1, ReplicaStatus.RECOVERING));

        assertThat(invariant.findViolation("B", createReplica("abde", 1))).isNull();
        assertThat(invariant.findViolation("B", createReplica("abdef", 1))).contains("longer log", "opNumber=4");
        assertThat(invariant.findViolation("B", createReplica("abc", 1))).contains("differs", "opNumber=3");
    }

    private static Replica createReplica(String commands, long commitNumber) {
        return createReplica(commands, commitNumber, ReplicaStatus.NORMAL);
    }

    /** Returns a replica of view 0 with one entry for each character of {@code commands}. */
    private static Replica createReplica(String commands, long commitNumber, ReplicaStatus status) {
        ReplicaReport report = new ReplicaReport(
                Configuration.createInitial(List.of("A", "B", "C")),
                status,
                0,
                0,
                "A",
                false,
                commands.length(),
                commitNumber,
                false,
                List.of(),
                List.of());
        return (Replica) Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "equals" -> System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
                    case "getReport" -> report;
                    case "getCommitNumber" -> commitNumber;
                    case "findCommand" -> new byte[] {(byte) commands.charAt(((Long) arguments[0]).intValue() - 1)};
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
