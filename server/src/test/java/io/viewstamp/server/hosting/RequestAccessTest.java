package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Response;
import io.viewstamp.security.Principal;
import io.viewstamp.security.Right;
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
}
