# The Java client beside an application's Netty

## Problem

Spring Boot 3.5 selects Netty 4.1 for every dependency of an application. The client needs 4.2, and failed with `NoClassDefFoundError: io/netty/channel/MultiThreadIoEventLoopGroup`.
`examples/netty` imports Netty 4.1's BOM in the same way, and reproduced it.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Use only the API that both versions have | An application with some 4.1 modules and no BOM would still get a mix of versions. Each later change of the client could break it again, and Jackson has the same problem. |
| A shaded jar with a classifier | The documented coordinates would stay broken, and a classifier shares the POM that pulls in Netty. |
| Shade the `client` module itself | The gateway passes its own event loops to the client, so it needs the unrelocated types. |
| **A module `client-bundle` under the documented coordinates** | The code's own artifact is now `arcstore-client-core`. |

The jar has 6.8 MB, with Netty, Jackson and hash4j relocated. Only SLF4J and JSpecify remain dependencies. A library with JNI cannot be relocated, so the list of bundled groups is explicit.

## Cost

A relocated Netty does not find an application's `netty-tcnative`, so the client always uses the JDK's TLS, which was its default. That difference was not measured.
CI runs all examples on the bundle, with TLS.
