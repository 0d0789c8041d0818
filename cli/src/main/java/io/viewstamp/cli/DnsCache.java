package io.viewstamp.cli;

import java.security.Security;

/** The JVM's cache of host names. */
public final class DnsCache {
    private DnsCache() {}

    /** Applies -Dsun.net.inetaddr.negative.ttl, which the JDK's java.security file overrides. Precedes any lookup. */
    public static void applyNegativeTtl() {
        String ttlSeconds = System.getProperty("sun.net.inetaddr.negative.ttl");
        if (ttlSeconds != null) {
            Security.setProperty("networkaddress.cache.negative.ttl", ttlSeconds);
        }
    }
}
