package io.arcstore.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that send close_notify and FIN after their requests. */
class HalfCloseIT {
    private static final String DOCUMENT = '"' + "x".repeat(200_000) + '"';

    @Test
    void gatewayAndNodeAnswerEveryRequestBeforeACloseNotify(@TempDir Path directory) throws IOException {
        try (TlsDeployment deployment = new TlsDeployment(directory, 1)) {
            deployment.startNodes();
            deployment.startGateway();
            TestCluster.waitUntil(
                    "the gateway listens",
                    () -> deployment.readLog(TlsDeployment.GATEWAY).contains("listens on"));
            SSLContext context =
                    TlsConnections.createContext(deployment.getAuthority().resolve("ca.crt"), null);
            String head = " /v1/documents/users/1 HTTP/1.1\r\nAuthorization: Bearer " + deployment.createToken("test")
                    + "\r\n";
            String requests = "PUT" + head + "Content-Length: " + DOCUMENT.length() + "\r\n\r\n" + DOCUMENT
                    + ("GET" + head + "\r\n").repeat(3);
            String nodeAddress = deployment.getSeeds().getFirst();

            for (String address : List.of(URI.create(deployment.getGatewayUrl()).getAuthority(), nodeAddress)) {
                String responses = exchangeText(context, address, requests).replace(DOCUMENT, "DOCUMENT");

                assertThat(Pattern.compile("HTTP/1.1 \\d+|DOCUMENT")
                                .matcher(responses)
                                .results())
                        .as(responses)
                        .extracting(match -> match.group().replace("HTTP/1.1 ", ""))
                        .containsExactly("200", "200", "DOCUMENT", "200", "DOCUMENT", "200", "DOCUMENT");
            }
            assertThat(exchangeText(context, nodeAddress, "GET /health HTTP/1.1\r\n\r\n"))
                    .startsWith("HTTP/1.1 200");
        }
    }

    private static String exchangeText(SSLContext context, String address, String text) throws IOException {
        try (Socket socket = TlsConnections.openSocket(context, address)) {
            socket.setSoTimeout(120_000);
            socket.getOutputStream().write(text.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
