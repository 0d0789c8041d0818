package io.viewstamp.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.security.Principal;
import io.viewstamp.security.Right;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestAccessTest {
    @ParameterizedTest
    @CsvSource({"orders, 0", "*, 1"})
    void statusNamesOtherClientsOnlyToAReaderOfAllNamespaces(String readableNamespace, int expectedClientCount) {
        Response.Builder response = Response.newBuilder();
        response.getAdminBuilder()
                .getStatusBuilder()
                .addNodesBuilder()
                .addBusiestClientsBuilder()
                .setName("billing");
        new RequestAccess(new Principal("reader", Map.of(readableNamespace, Right.READ))).filterResponse(response);
        assertThat(response.getAdmin().getStatus().getNodes(0).getBusiestClientsList())
                .hasSize(expectedClientCount);
    }

    @ParameterizedTest
    @CsvSource({"*, WRITE, true", "orders, WRITE, true", "other, ADMIN, true", "orders, ADMIN, false"})
    void setQuotaNeedsTheAdminRight(String namespace, Right right, boolean expectsRefusal) {
        Request.Builder request = Request.newBuilder();
        request.getWriteBuilder().getCommandBuilder().getSetQuotaBuilder().setQuotaBytes(1);
        RequestAccess access = new RequestAccess(new Principal("client", Map.of(namespace, right)));
        assertThat(access.needsGroupCheck(ClientRequest.fromMessage(request.build())))
                .isTrue();
        assertThat(access.checkGroupRequest(ClientRequest.fromMessage(request.build()), "orders") != null)
                .isEqualTo(expectsRefusal);
    }
}
