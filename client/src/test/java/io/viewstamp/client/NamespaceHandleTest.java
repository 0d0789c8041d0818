package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.Write;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NamespaceHandleTest extends ScriptedTest {
    private void readAbsentNamespaces(ViewstampClient reader, int count) {
        Route route = cluster.route;
        cluster.route = null;
        for (int index = 0; index < count; index++) {
            CompletableFuture<?> read = reader.getNamespace("absent-" + index).getAsync("key");
            loop.advanceMillis(1000);
            assertThat(ScriptedCluster.getError(read)).isInstanceOf(NamespaceNotFoundException.class);
        }
        cluster.route = route;
    }

    private Class<?> putUntilTimeout(ViewstampClient writer) {
        CompletableFuture<Long> put =
                writer.getNamespace(ScriptedCluster.NAMESPACE).putAsync("key", "value");
        loop.advanceMillis(60_000);
        return ScriptedCluster.getError(put).getClass();
    }

    private Write putKey() {
        CompletableFuture<Long> put = namespace.putAsync("key", "value");
        loop.advanceMillis(100);
        ScriptedCluster.Exchange exchange = a.takeCommand(Command.BodyCase.PUT);
        exchange.respond(CommandResult.newBuilder().setRevision(2));
        assertThat(put).isCompletedWithValue(2L);
        return exchange.request().getWrite();
    }

    @Test
    void handleWithAWriteOfUnknownOutcomeStays() {
        ViewstampClient writer = cluster.createBuilder().build();
        assertThat(putUntilTimeout(writer)).isEqualTo(OutcomeUnknownException.class);
        WeakReference<Namespace> handle = new WeakReference<>(writer.getNamespace(ScriptedCluster.NAMESPACE));
        readAbsentNamespaces(writer, 1100);
        System.gc();

        assertThat(handle.get()).isSameAs(writer.getNamespace(ScriptedCluster.NAMESPACE));
    }

    @Test
    void unusedHandlesAreFreedAndHeldOnesKeepTheirWriteOrder() {
        Write first = putKey();
        WeakReference<Namespace> unused = new WeakReference<>(client.getNamespace("absent-0"));
        readAbsentNamespaces(client, 1100);
        WeakReference<Namespace> recent = new WeakReference<>(client.getNamespace("absent-1099"));
        System.gc();

        assertThat(unused.get()).isNull();
        assertThat(recent.get()).isNotNull();
        assertThat(client.getNamespace(ScriptedCluster.NAMESPACE)).isSameAs(namespace);
        Write second = putKey();
        assertThat(second.getClientId()).isEqualTo(first.getClientId());
        assertThat(second.getRequestNumber()).isEqualTo(first.getRequestNumber() + 1);
    }
}
