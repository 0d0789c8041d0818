package io.viewstamp.security;

import io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertificateException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Interprets the exceptions of the JDK's TLS and of BoringSSL, which distinguish most causes only in their messages. */
public final class TlsFailures {
    /** The reports of the unencrypted alerts that the JDK sends when it is closed during a handshake. */
    private static final Pattern CANCELLATION =
            Pattern.compile("user_canceled|:BAD_PACKET_LENGTH|:SSL_HANDSHAKE_FAILURE");

    /** In TLS 1.3 a client receives such an alert after its own part of the handshake has succeeded. */
    private static final Pattern CERTIFICATE_ALERT =
            Pattern.compile("alert[\\w ]*(certificate|unknown.ca)", Pattern.CASE_INSENSITIVE);

    private TlsFailures() {}

    /** Returns true if the other end has only closed the connection during the handshake. */
    public static boolean isCancellation(SSLException failure) {
        return CANCELLATION.matcher(failure + " " + failure.getCause()).find();
    }

    /** Returns true if one end does not accept the other's certificate or algorithms, so that a retry would fail too. */
    public static boolean isRejection(SSLException failure) {
        return failure instanceof SSLHandshakeException
                ? !isCancellation(failure)
                : CERTIFICATE_ALERT.matcher(failure.toString()).find();
    }

    public static String describeFailure(SSLException failure) {
        if (failure instanceof NotSslRecordException) {
            // Its message contains the received bytes, which may include a token.
            return "the other end does not use TLS";
        }
        return String.valueOf(
                failure.getCause() instanceof CertificateException cause ? cause.getMessage() : failure.getMessage());
    }
}
