package io.viewstamp.protocol;

import java.util.regex.Pattern;

/** The syntax of namespace names. It excludes the catalog, whose name starts with an underscore. */
public final class NamespaceNames {
    public static final int MAX_LENGTH = 128;

    /** The namespace that initialization creates. */
    public static final String DEFAULT = "default";

    private static final Pattern SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

    private NamespaceNames() {}

    public static boolean isValid(String name) {
        return name.length() <= MAX_LENGTH && SYNTAX.matcher(name).matches();
    }
}
