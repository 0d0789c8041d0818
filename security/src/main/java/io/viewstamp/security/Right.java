package io.viewstamp.security;

import java.util.Locale;

/** A level of access to a namespace. Each level includes the earlier ones. */
public enum Right {
    READ,
    WRITE,
    ADMIN;

    public boolean includes(Right other) {
        return compareTo(other) >= 0;
    }

    /** Returns the spelling of the access file. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
