package io.viewstamp.testkit.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.security.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;

/** Sends HTTPS requests with a certificate, whoever has issued it. {@code files} is null for no certificate. */
public record HttpCaller(String address, TlsFiles files, String authorization) {
    /** {@code status} is 0 if the connection ended without a response. */
    public record Reply(int status, String body) {}

    public Reply getPath(String path) {
        try (Socket socket = FixedKeyManager.createContext(files)
                .getSocketFactory()
                .createSocket(
                        InetAddress.getLoopbackAddress(),
                        HostAndPort.parse(address).port())) {
            return sendRequest(socket, path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    Reply getPathWithoutTls(String path) throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), HostAndPort.parse(address).port())) {
            return sendRequest(socket, path);
        }
    }

    private Reply sendRequest(Socket socket, String path) {
        String response;
        try {
            String header = authorization.isEmpty() ? "" : "Authorization: " + authorization + "\r\n";
            socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n" + header + "\r\n").getBytes(UTF_8));
            response = new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException e) {
            response = "";
        }
        return response.startsWith("HTTP/1.1 ")
                ? new Reply(
                        Integer.parseInt(response.substring(9, 12)),
                        response.substring(response.indexOf("\r\n\r\n") + 4))
                : new Reply(0, "");
    }
}
