package io.viewstamp.client.internal.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FutureExecutorTest {
    @Test
    @ExpectedFailure("Each callback that blocks in I/O delays the later ones by at least 100 ms")
    void taskRunsWhileManyCallbacksBlockInIo() throws IOException, InterruptedException {
        var executor = new FutureExecutor(new DefaultThreadFactory("future-executor-test", true));
        List<Pipe> pipes = new ArrayList<>();
        try {
            for (int index = 0; index < 100; index++) {
                Pipe pipe = Pipe.open();
                pipes.add(pipe);
                executor.execute(() -> readUntilClosed(pipe));
            }
            var started = new CountDownLatch(1);

            executor.execute(started::countDown);

            assertThat(started.await(3, TimeUnit.SECONDS)).isTrue();
        } finally {
            for (Pipe pipe : pipes) {
                pipe.sink().close();
            }
        }
    }

    private static void readUntilClosed(Pipe pipe) {
        try (Pipe.SourceChannel source = pipe.source()) {
            source.read(ByteBuffer.allocate(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
