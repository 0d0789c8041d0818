package io.viewstamp.cli.security;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.security.AccessPolicy;
import io.viewstamp.security.ByteOrderMark;
import io.viewstamp.security.Identity;
import io.viewstamp.security.Principal;
import io.viewstamp.security.Right;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The TOML format of docs/operations/security.md. No message quotes a token's value, in which a secret may be by mistake. */
public final class AccessFile {
    static final String REVOKED_KEY = "revoked-serial-numbers";

    private AccessFile() {}

    /** Throws {@link IllegalArgumentException} with the name of the invalid key. */
    public static AccessPolicy parsePolicy(String text) {
        JsonNode root = parseToml(text);
        checkTable(root, "the file", List.of("clients", REVOKED_KEY));
        JsonNode clients = root.path("clients");
        require(clients.isObject() || clients.isMissingNode(), "clients must be a table");
        Map<String, Principal> clientsByName = new HashMap<>();
        Map<String, AccessPolicy.Token> tokensByHash = new HashMap<>();
        for (Map.Entry<String, JsonNode> client : clients.properties()) {
            String key = "clients." + new Identity(Identity.Kind.CLIENT, client.getKey()).name();
            checkTable(client.getValue(), key, List.of("read", "write", "admin", "tokens"));
            Principal principal = new Principal(client.getKey(), parseRights(client.getValue(), key));
            clientsByName.put(client.getKey(), principal);
            for (JsonNode token : getArray(client.getValue().path("tokens"), key + ".tokens")) {
                addToken(tokensByHash, token, key + ".tokens", principal);
            }
        }
        Set<BigInteger> revokedSerialNumbers = new HashSet<>();
        for (JsonNode element : getArray(root.path(REVOKED_KEY), REVOKED_KEY)) {
            String digits = element.asText().replace(":", "");
            require(
                    element.isTextual() && digits.matches("\\p{XDigit}{1,64}"),
                    REVOKED_KEY + " has " + element + ", which is not a string of hexadecimal digits");
            revokedSerialNumbers.add(new BigInteger(digits, 16));
        }
        return new AccessPolicy(clientsByName, tokensByHash, revokedSerialNumbers);
    }

    private static JsonNode parseToml(String text) {
        try {
            return new TomlMapper().readTree(ByteOrderMark.removeMarks(text));
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : " in line " + e.getLocation().getLineNr();
            throw new IllegalArgumentException(
                    "invalid TOML" + line + ": " + e.getOriginalMessage() + "; the encoding must be UTF-8", e);
        }
    }

    private static Map<String, Right> parseRights(JsonNode client, String clientKey) {
        Map<String, Right> rights = new HashMap<>();
        // In ascending order, so that the highest right remains.
        for (Right right : Right.values()) {
            String key = clientKey + "." + right.getKey();
            for (JsonNode element : getArray(client.path(right.getKey()), key)) {
                String namespace = element.asText();
                require(
                        element.isTextual()
                                && (namespace.equals(Principal.ALL_NAMESPACES) || NamespaceNames.isValid(namespace)),
                        key + " has " + element + ", which is neither the name of a namespace nor \"*\"");
                rights.put(namespace, right);
            }
        }
        return rights;
    }

    private static void addToken(
            Map<String, AccessPolicy.Token> tokensByHash, JsonNode token, String key, Principal principal) {
        checkTable(token, "an element of " + key, List.of("sha256", "expires"));
        String hash = token.path("sha256").asText().toLowerCase(Locale.ROOT);
        require(hash.matches("\\p{XDigit}{64}"), key + ".sha256 must have 64 hexadecimal digits");
        Instant expiry;
        try {
            expiry = token.has("expires")
                    ? OffsetDateTime.parse(token.path("expires").asText()).toInstant()
                    : Instant.MAX;
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(key + ".expires is not a time such as 2030-01-31T00:00:00Z", e);
        }
        require(
                tokensByHash.put(hash, new AccessPolicy.Token(principal, expiry)) == null,
                key + " repeats the sha256 of another token");
    }

    private static void checkTable(JsonNode table, String description, List<String> validKeys) {
        require(table.isObject(), description + " must be a table");
        for (Map.Entry<String, JsonNode> property : table.properties()) {
            require(
                    validKeys.contains(property.getKey()),
                    description + " has the unknown key \"" + property.getKey() + "\"; valid keys: "
                            + String.join(", ", validKeys));
        }
    }

    private static JsonNode getArray(JsonNode value, String key) {
        require(value.isArray() || value.isMissingNode(), key + " must be an array");
        return value;
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
