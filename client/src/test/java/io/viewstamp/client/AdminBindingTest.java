package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.protocol.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminBindingTest extends ScriptedTest {
    @Test
    void everyLaterAttemptCarriesTheFirstBinding() {
        b.kill();
        c.kill();
        RequestBinding binding = RequestBinding.newBuilder().setGroupId(5).build();
        CompletableFuture<AdminResponse> deletion = client.getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setDeleteNamespace(NamespaceName.newBuilder().setNamespace("orders"))
                        .build());
        loop.advanceMillis(100);
        ScriptedCluster.Exchange first = a.take(Request.BodyCase.ADMIN);
        assertThat(first.request().getAdmin().getReturnsBinding()).isTrue();

        first.respond(Response.newBuilder().setAdmin(AdminResponse.newBuilder().setBinding(binding)));

        assertThat(a.take(Request.BodyCase.ADMIN).request().getAdmin().getBinding())
                .isEqualTo(binding);
        a.dropConnections();
        loop.advanceMillis(100);
        assertThat(a.take(Request.BodyCase.ADMIN).request().getAdmin().getBinding())
                .isEqualTo(binding);
        assertThat(deletion).isNotDone();
    }
}
