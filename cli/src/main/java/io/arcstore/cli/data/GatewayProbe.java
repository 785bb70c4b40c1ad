package io.arcstore.cli.data;

import io.arcstore.client.ClientOptions;
import io.arcstore.client.PemCertificates;
import io.arcstore.server.health.Problem;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.HttpsURLConnection;

/** Requests {@code /health} from gateways, of which no node knows. It sends no token. */
record GatewayProbe(ClientOptions options) {
    CompletableFuture<Optional<Problem>> findProblemAsync(URI url) {
        return CompletableFuture.supplyAsync(() -> findProblem(url), Thread::startVirtualThread);
    }

    private Optional<Problem> findProblem(URI url) {
        try {
            URLConnection connection = url.resolve("/health").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout((int) options.statusTimeout().toMillis());
            connection.setReadTimeout((int) options.statusTimeout().toMillis());
            Path caFile = options.caFile();
            if (connection instanceof HttpsURLConnection encrypted && caFile != null) {
                JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(PemCertificates.readCertificates(caFile))
                        .build();
                encrypted.setSSLSocketFactory(tls.context().getSocketFactory());
            }
            connection.getInputStream().close();
            return Optional.empty();
        } catch (IOException | IllegalArgumentException failure) {
            return Optional.of(new Problem(
                    Problem.Kind.GATEWAY_UNREACHABLE,
                    Problem.Severity.WARNING,
                    "The gateway " + url + " does not answer: " + failure.getMessage(),
                    List.of()));
        }
    }
}
