package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StringEncodingTest extends ScriptedTest {
    @ParameterizedTest(name = "{index}")
    @ValueSource(strings = {"a\ud800", "\ud800a", "\udfff", "\udc00\ud800"})
    @SuppressWarnings("FutureReturnValueIgnored") // Each call must throw.
    void unpairedSurrogateIsRefused(String text) {
        List<ThrowingCallable> calls = List.of(
                () -> namespace.getAsync(text),
                () -> namespace.putAsync(text, "value"),
                () -> namespace.putAsync("key", text),
                () -> namespace.compareAndSetAsync(text, "value", 0),
                () -> namespace.listAsync(text),
                () -> namespace.getLeaderAsync(text),
                () -> namespace.getShardSetStatusAsync(text),
                () -> namespace.getShardSetAdmin("s").evictWorkerAsync(text),
                () -> KeyRange.key(text),
                () -> KeyRange.all().startAfter(text),
                () -> Condition.exists(text),
                () -> Condition.valueEquals("key", text),
                () -> Operation.put(text, "value"),
                () -> FencingToken.forShard(text, 0, 1));

        assertThat(calls)
                .allSatisfy(call -> assertThatThrownBy(call)
                        .isInstanceOf(InvalidArgumentException.class)
                        .hasMessageContaining("unpaired surrogate"));
    }

    @Test
    void surrogatePairIsEncoded() {
        String text = Character.toString(0x1d800) + "?" + Character.toString(Character.MAX_CODE_POINT);

        assertThat(KeyRange.key(text).start().toStringUtf8()).isEqualTo(text);
    }
}
