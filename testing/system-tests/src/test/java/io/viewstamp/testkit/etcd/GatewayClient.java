package io.viewstamp.testkit.etcd;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Iterator;
import java.util.regex.Pattern;

/** Calls a JSON gateway. In a request, {@code '} stands for a quotation mark, and {@code <text>} for text in base64. */
public final class GatewayClient implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern PLAIN_BYTES = Pattern.compile("<([^>]*)>");

    public record Reply(int status, JsonNode body) {}

    private final HttpClient http;
    private final String url;
    private final String[] headers;

    /** @param headers names and values, alternately */
    public GatewayClient(HttpClient.Builder builder, String url, String... headers) {
        this.http = builder.proxy(HttpClient.Builder.NO_PROXY).build();
        this.url = url;
        this.headers = headers;
    }

    GatewayClient(String address, String... headers) {
        this(HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1), "http://" + address, headers);
    }

    static String encodeBytes(String text) {
        return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
    }

    public Reply get(String path) {
        return toReply(createRequest(path).build());
    }

    public Reply post(String path, String body) {
        return toReply(createPost(path, body));
    }

    /** Returns the responses of a stream as they arrive. */
    Iterator<JsonNode> openStream(String path, String body) {
        return http.sendAsync(createPost(path, body), HttpResponse.BodyHandlers.ofLines())
                .join()
                .body()
                .map(GatewayClient::parseJson)
                .iterator();
    }

    private HttpRequest createPost(String path, String body) {
        String json = PLAIN_BYTES.matcher(body).replaceAll(bytes -> "'" + encodeBytes(bytes.group(1)) + "'");
        return createRequest(path)
                .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')))
                .build();
    }

    private HttpRequest.Builder createRequest(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
        return headers.length == 0 ? request : request.headers(headers);
    }

    private Reply toReply(HttpRequest request) {
        HttpResponse<String> response =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
        return new Reply(response.statusCode(), parseJson(response.body()));
    }

    private static JsonNode parseJson(String text) {
        try {
            return JSON.readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(text, e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
