package io.viewstamp.client.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AgentRegistrarTest {
    /** No locale can encode an unpaired surrogate. */
    @Test
    void socketNameThatCannotBeEncodedDisablesRegistration() {
        assertThat(AgentRegistrar.findShared("agent" + Character.MIN_HIGH_SURROGATE))
                .isNull();
        assertThat(AgentRegistrar.findShared("agent.sock")).isSameAs(AgentRegistrar.getShared(Path.of("agent.sock")));
    }
}
