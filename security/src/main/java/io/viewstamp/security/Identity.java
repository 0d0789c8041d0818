package io.viewstamp.security;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The holder of a certificate: its subject alternative name {@code viewstamp://node/NAME} or {@code ://client/NAME}. */
public record Identity(Kind kind, String name) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.-]{0,252}");
    private static final Pattern URI = Pattern.compile("viewstamp://(node|client)/(" + NAME + ")");
    private static final Integer URI_NAME_TYPE = 6;

    /** The two kinds have separate names: the client "n1" is not the node "n1". */
    public enum Kind {
        NODE,
        CLIENT;

        public String getKey() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Identity {
        if (!isValidName(name)) {
            throw new IllegalArgumentException("the " + kind.getKey() + " name \"" + name
                    + "\" must have 1 to 253 ASCII letters, digits, '.', '_' or '-', and begin with a letter or digit");
        }
    }

    public static boolean isValidName(String name) {
        return NAME.matcher(name).matches();
    }

    static Identity fromCertificate(X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        List<Identity> identities = new ArrayList<>();
        for (List<?> name : names == null ? List.<List<?>>of() : names) {
            Matcher matcher = URI.matcher(String.valueOf(name.get(1)));
            if (URI_NAME_TYPE.equals(name.get(0)) && matcher.matches()) {
                identities.add(new Identity(Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), matcher.group(2)));
            }
        }
        if (identities.size() != 1) {
            throw new CertificateParsingException("the certificate has " + identities.size()
                    + " URI names of the form viewstamp://node/NAME or viewstamp://client/NAME; expected 1");
        }
        return identities.get(0);
    }

    public String toUri() {
        return "viewstamp://" + kind.getKey() + "/" + name;
    }

    @Override
    public String toString() {
        return kind.getKey() + " " + name;
    }
}
