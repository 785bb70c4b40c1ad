package io.arcstore.server;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Gives {@link #HOST} two loopback addresses, and leaves all other names to the JDK. */
public final class TestResolverProvider extends InetAddressResolverProvider {
    static final String HOST = "seeds.test";
    static final String FIRST_ADDRESS = "127.0.0.2";
    static final String SECOND_ADDRESS = "127.0.0.1";

    @Override
    public InetAddressResolver get(Configuration configuration) {
        InetAddressResolver builtin = configuration.builtinResolver();
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return host.equals(HOST)
                        ? Stream.of(InetAddress.ofLiteral(FIRST_ADDRESS), InetAddress.ofLiteral(SECOND_ADDRESS))
                        : builtin.lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return builtin.lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "test";
    }
}
