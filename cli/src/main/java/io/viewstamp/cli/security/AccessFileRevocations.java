package io.viewstamp.cli.security;

import io.viewstamp.security.AccessPolicy;
import io.viewstamp.security.ByteOrderMark;
import io.viewstamp.security.Principal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What an invalid {@link AccessFile} revokes. Each client's table is parsed alone, so that an error affects no other. */
public final class AccessFileRevocations {
    /** No valid string of an access file contains the comment character. */
    private static final Pattern COMMENT = Pattern.compile("#.*");

    private static final Pattern TABLE_START = Pattern.compile("(?m)^(?=[ \\t]*\\[)");

    /** Matches the header of a client's table or of its tokens, also with a misspelled prefix or without its bracket. */
    private static final Pattern CLIENT_HEADER =
            Pattern.compile("(?m)\\s*\\[+[^.\\]\\n]*\\.\\s*(\"[^\"]*\"|'[^']*'|[\\w-]+)\\s*(\\.\\s*tokens\\s*)?(]|$)");

    /** Also matches below a table header, where the key is invalid. */
    private static final Pattern REVOKED_LIST = Pattern.compile(AccessFile.REVOKED_KEY + "[^\\]]*");

    private static final Pattern SERIAL_NUMBER = Pattern.compile("[\"'](\\p{XDigit}[\\p{XDigit}:]{0,95})[\"']");

    private final String text;

    // Of the valid tables.
    private final Map<String, Principal> clientsByName = new HashMap<>();
    private final Map<String, AccessPolicy.Token> tokensByHash = new HashMap<>();

    /** The clients whose table is invalid. */
    private final Set<String> invalidNames = new HashSet<>();

    private AccessFileRevocations(String fileText) {
        text = COMMENT.matcher(ByteOrderMark.removeMarks(fileText)).replaceAll("");
        Map<String, StringBuilder> tablesByName = new HashMap<>();
        for (String table : TABLE_START.split(text, -1)) {
            Matcher header = CLIENT_HEADER.matcher(table);
            if (header.lookingAt()) {
                tablesByName
                        .computeIfAbsent(header.group(1).replaceAll("[\"']", ""), _ -> new StringBuilder())
                        .append(table);
            } else {
                tryAddTable(table);
            }
        }
        tablesByName.forEach((name, table) -> {
            if (!tryAddTable(table.toString())) {
                invalidNames.add(name);
            }
        });
    }

    /** Returns {@code previous} without the certificates, clients, rights and tokens that {@code text} revokes. */
    public static AccessPolicy applyRevocations(AccessPolicy previous, String text) {
        return new AccessFileRevocations(text).restrictPolicy(previous);
    }

    private boolean tryAddTable(String table) {
        try {
            AccessPolicy policy = AccessFile.parsePolicy(table);
            clientsByName.putAll(policy.clientsByName());
            tokensByHash.putAll(policy.tokensByHash());
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private AccessPolicy restrictPolicy(AccessPolicy previous) {
        Map<String, Principal> keptClients = new HashMap<>();
        Set<String> unchangedNames = new HashSet<>();
        previous.clientsByName().forEach((name, principal) -> {
            Principal listed = clientsByName.get(name);
            // A file without a valid client table may be no access file at all.
            if (invalidNames.contains(name) || clientsByName.isEmpty()) {
                keptClients.put(name, principal);
                unchangedNames.add(name);
            } else if (listed != null) {
                keptClients.put(name, principal.intersectRights(listed));
            }
        });
        Map<String, AccessPolicy.Token> keptTokens = new HashMap<>();
        previous.tokensByHash().forEach((hash, token) -> {
            String name = token.principal().name();
            Principal principal = keptClients.get(name);
            AccessPolicy.Token listed = unchangedNames.contains(name) ? token : tokensByHash.get(hash);
            if (principal != null && listed != null && listed.principal().name().equals(name)) {
                keptTokens.put(
                        hash,
                        new AccessPolicy.Token(principal, Collections.min(List.of(token.expiry(), listed.expiry()))));
            }
        });
        Set<BigInteger> serialNumbers = new HashSet<>(previous.revokedSerialNumbers());
        serialNumbers.addAll(findSerialNumbers());
        return new AccessPolicy(keptClients, keptTokens, serialNumbers);
    }

    private Set<BigInteger> findSerialNumbers() {
        return REVOKED_LIST
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .flatMap(list -> SERIAL_NUMBER.matcher(list).results())
                .map(match -> new BigInteger(match.group(1).replace(":", ""), 16))
                .collect(Collectors.toSet());
    }
}
