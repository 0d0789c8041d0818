package io.viewstamp.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChainCacheTest {
    private static final Instant START = Instant.ofEpochSecond(1000);
    private static final Instant EXPIRY = Instant.ofEpochSecond(2000);
    private static final VerifiedChain CHAIN =
            new VerifiedChain(new Identity(Identity.Kind.CLIENT, "worker"), List.of(), START, EXPIRY);

    private final ChainCache cache = new ChainCache();

    private static ByteBuffer createKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(0, index);
    }

    @Test
    void chainIsFoundOnlyWithinItsValidityPeriod() {
        cache.addChain(createKey(0), CHAIN);

        assertThat(cache.findChain(createKey(0), START.minusMillis(1))).isNull();
        assertThat(cache.findChain(createKey(0), START)).isSameAs(CHAIN);
        assertThat(cache.findChain(createKey(0), EXPIRY)).isSameAs(CHAIN);
        assertThat(cache.findChain(createKey(0), EXPIRY.plusMillis(1))).isNull();
    }

    @Test
    void leastRecentlyUsedChainIsEvicted() {
        for (int index = 0; index <= ChainCache.MAX_CHAIN_COUNT; index++) {
            cache.addChain(createKey(index), CHAIN);
            assertThat(cache.findChain(createKey(0), START)).isSameAs(CHAIN);
        }

        assertThat(cache.findChain(createKey(1), START)).isNull();
        assertThat(cache.findChain(createKey(2), START)).isSameAs(CHAIN);
    }
}
