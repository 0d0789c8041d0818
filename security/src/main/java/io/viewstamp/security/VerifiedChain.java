package io.viewstamp.security;

import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a validated chain proves. The serial numbers and the validity period include those of the CAs above the chain.
 *
 * @param start the time at which the last certificate became valid
 * @param expiry the time at which the first certificate expires
 */
record VerifiedChain(Identity identity, List<BigInteger> serialNumbers, Instant start, Instant expiry) {
    static VerifiedChain fromCertificates(Identity identity, List<X509Certificate> certificates) {
        return new VerifiedChain(
                identity,
                certificates.stream().map(X509Certificate::getSerialNumber).toList(),
                certificates.stream()
                        .map(certificate -> certificate.getNotBefore().toInstant())
                        .max(Comparator.naturalOrder())
                        .orElseThrow(),
                certificates.stream()
                        .map(certificate -> certificate.getNotAfter().toInstant())
                        .min(Comparator.naturalOrder())
                        .orElseThrow());
    }

    boolean isValidAt(Instant time) {
        return !time.isBefore(start) && !time.isAfter(expiry);
    }

    Optional<BigInteger> findRevokedSerialNumber(Set<BigInteger> revokedSerialNumbers) {
        return serialNumbers.stream().filter(revokedSerialNumbers::contains).findFirst();
    }
}
