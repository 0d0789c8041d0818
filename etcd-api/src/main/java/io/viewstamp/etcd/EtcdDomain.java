package io.viewstamp.etcd;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The DNS domain under which the host name NAME.DOMAIN selects the namespace NAME. */
public final class EtcdDomain {
    /** No host name selects a namespace. */
    public static final EtcdDomain NONE = new EtcdDomain("");

    private static final Pattern SYNTAX = Pattern.compile("(?:\\*?\\.)?([\\w-]+(?:\\.[\\w-]+)*)\\.?");

    /**
     * Clients put more than HOST:PORT into the authority: a scheme, a user, a path, percent escapes, or the list of all
     * their endpoints.
     */
    private static final Pattern HOST_SEPARATOR = Pattern.compile("(?:%\\p{XDigit}{2}|[^\\w.-])++");

    /** In lower case, with a leading dot. */
    private final String suffix;

    private EtcdDomain(String suffix) {
        this.suffix = suffix;
    }

    /** Parses DOMAIN, .DOMAIN or *.DOMAIN, with an optional trailing dot, or throws {@link IllegalArgumentException}. */
    public static EtcdDomain parse(String text) {
        if (text.isEmpty()) {
            return NONE;
        }
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a domain name such as etcd.example.com");
        }
        return new EtcdDomain("." + matcher.group(1).toLowerCase(Locale.ROOT));
    }

    public String getHostName(String namespace) {
        return namespace + suffix;
    }

    /** Returns NAME for each NAME.DOMAIN in {@code authority}. */
    public List<String> findNamespaces(@Nullable String authority) {
        if (suffix.isEmpty() || authority == null) {
            return List.of();
        }
        List<String> names = new ArrayList<>(1);
        for (String host : listHosts(authority)) {
            if (host.toLowerCase(Locale.ROOT).endsWith(suffix)) {
                names.add(host.substring(0, host.length() - suffix.length()));
            }
        }
        return names;
    }

    /** Rejects a host name that a resolver's search list may have shortened from NAME.DOMAIN, or extended. */
    public void checkUnrelated(@Nullable String authority) {
        if (suffix.isEmpty() || authority == null) {
            return;
        }
        for (String host : listHosts(authority)) {
            if (overlapsDomain(host.toLowerCase(Locale.ROOT) + ".")) {
                throw Status.INVALID_ARGUMENT
                        .withDescription("the host name '" + host + "' selects no namespace; connect to "
                                + getHostName("NAME") + ", or to " + getHostName("default"))
                        .asRuntimeException();
            }
        }
    }

    /** Returns true if the last labels of {@code host}, without its first, begin the domain or begin with it. */
    private boolean overlapsDomain(String host) {
        String labels = suffix + ".";
        for (int index = host.indexOf('.'); index < host.length() - 1; index = host.indexOf('.', index + 1)) {
            if (host.regionMatches(index, labels, 0, Math.min(labels.length(), host.length() - index))) {
                return true;
            }
        }
        return false;
    }

    private static String[] listHosts(String authority) {
        String[] hosts = HOST_SEPARATOR.split(authority, 0);
        for (int index = 0; index < hosts.length; index++) {
            String host = hosts[index];
            hosts[index] = host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
        }
        return hosts;
    }
}
