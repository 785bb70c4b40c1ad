package io.arcstore.server.http;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.server.audit.AuditEvent;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time and in order. All state belongs to the event loop of the channel.
 *
 * <p>A request is routed, authenticated and checked against its size limit from its head alone. Its token is checked
 * again before its handler runs, since the client decides when the body ends. After a refusal its body
 * is discarded, because most clients read the response only when they have sent everything.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection<B> extends ChannelInboundHandlerAdapter implements TlsRecordGate.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_INLINE_BYTES = 64 << 10;
    private static final long MAX_DISCARDED_BYTES = 64L << 20;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    /** A read waits one stall timeout for the memory of a large response, so those that hold it must be found much sooner. */
    private static final int PROGRESS_CHECKS_PER_STALL_TIMEOUT = 10;

    private final HttpService service;
    private final HttpApplication<B> application;
    private final Channel channel;
    private final LargeReplyBudget.Reservation replyReservation;

    private final BoundedRequestDecoder decoder = new BoundedRequestDecoder(this::onInputDecoded);
    private final @Nullable TlsRecordGate recordGate;
    private final EvictingBudget.Account connectionAccount;
    private final EvictingBudget.Account socketBufferAccount;

    /** Input that was decoded while {@link #isSuspended}. The decoder pauses while there is any. */
    private final Queue<Object> pendingInput = new ArrayDeque<>();

    /** Whether the connection waits for the authenticator, a handler or the transmission of a response. */
    private boolean isSuspended;

    private boolean isDispatching;
    private boolean keepsAlive;
    private boolean hasLastRequest;
    private boolean hasActiveRequest;
    private boolean isHeadRequest;
    private HttpVersion protocolVersion = HttpVersion.HTTP_1_1;
    private @Nullable Upload<B> upload;
    private @Nullable AuditContext<B> auditContext;
    /** Output that is written to it bypasses the encoder. */
    private @Nullable ChannelHandlerContext encoderContext;

    private long chargedBytes;
    private long unsentBytes;
    private long discardedBytes;
    private int idleEventCount;

    /** An accepted request whose body is still arriving. */
    private record Upload<B>(
            Endpoint<B> endpoint,
            ApiRequest request,
            @Nullable String authorization,
            UploadRate rate) {}

    /** What the audit log needs of the current request. */
    private static final class AuditContext<B> {
        final Endpoint<B> endpoint;
        final @Nullable String authorization;

        @Nullable
        B backend;

        @Nullable
        ApiRequest request;

        AuditContext(Endpoint<B> endpoint, @Nullable String authorization) {
            this.endpoint = endpoint;
            this.authorization = authorization;
        }
    }

    HttpConnection(HttpService service, HttpApplication<B> application, Channel channel) {
        this.application = application;
        this.service = service;
        this.channel = channel;
        this.recordGate = channel.pipeline().get(TlsRecordGate.class);
        this.replyReservation = service.largeReplyBudget.createReservation();
        this.connectionAccount = service.connectionBudget.createAccount(this::abortConnection);
        this.socketBufferAccount = service.socketBufferBudget.createAccount(this::abortConnection);
    }

    BoundedRequestDecoder getDecoder() {
        return decoder;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        connectionAccount.setUsage(1);
        if (recordGate != null) {
            recordGate.setReceiver(this);
        }
    }

    @Override
    public boolean isSuspended() {
        return isSuspended;
    }

    @Override
    public void onHeldBytesChanged() {
        updateSocketBufferUsage();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        connectionAccount.close();
        socketBufferAccount.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (hasLastRequest) {
            ReferenceCountUtil.release(message);
            return;
        }
        if (encoderContext == null) {
            encoderContext = context.pipeline().context(HttpResponseEncoder.class);
        }
        hasLastRequest = message instanceof LastHttpContent && !application.allowsKeepAlive();
        pendingInput.add(message);
        dispatchInput();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            channelRead(context, event);
        } else if (event instanceof IdleStateEvent idle) {
            idleEventCount = idle.isFirst() ? 1 : idleEventCount + 1;
            Duration stallTimeout = service.stallTimeout;
            if (upload != null) {
                refuseTruncatedBody(upload, "no data arrived for " + stallTimeout.toMillis() + " ms");
            } else if (stallTimeout.multipliedBy(idleEventCount).compareTo(IDLE_TIMEOUT) >= 0) {
                channel.close();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        pendingInput.forEach(ReferenceCountUtil::release);
        pendingInput.clear();
        if (upload != null) {
            upload = null;
            chargeBytes(-chargedBytes);
        }
        setRequestActive(false);
        context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        // Netty throws UncheckedIOException if reading is switched on or off for a socket that the client has aborted.
        if (!(failure instanceof IOException || failure instanceof UncheckedIOException)) {
            LOG.warn("Closing the connection from {}: {}", channel.remoteAddress(), failure.toString());
        }
        channel.close();
    }

    private void dispatchInput() {
        if (isDispatching) {
            return;
        }
        isDispatching = true;
        while (!isSuspended && !pendingInput.isEmpty()) {
            Object message = pendingInput.remove();
            try {
                handleInput(message);
            } catch (RuntimeException failure) {
                refuseRequest(Reply.ofFailure(failure));
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        isDispatching = false;
        decoder.setPaused(!pendingInput.isEmpty());
    }

    private void handleInput(Object message) {
        if (message instanceof HttpRequest head) {
            isHeadRequest = head.method().equals(HttpMethod.HEAD);
            setRequestActive(true);
        }
        if (message instanceof HttpObject part && part.decoderResult().isFailure()) {
            Throwable cause = part.decoderResult().cause();
            keepsAlive = false;
            refuseRequest(Reply.ofError(
                    cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_REQUEST,
                    "malformed HTTP request: " + cause.getMessage()));
        } else if (message instanceof HttpRequest head) {
            routeRequest(head);
        } else if (message instanceof HttpContent content) {
            receiveContent(content);
        } else if (upload != null) {
            refuseTruncatedBody(upload, "the client closed the connection");
        } else {
            channel.close();
        }
    }

    private void routeRequest(HttpRequest head) {
        // After a refusal, a client that expects 100 Continue may or may not send the body.
        keepsAlive = HttpUtil.isKeepAlive(head) && !HttpUtil.is100ContinueExpected(head);
        protocolVersion = head.protocolVersion();
        discardedBytes = 0;
        QueryStringDecoder target = Router.parseTarget(head.uri());
        Endpoint<B> endpoint = Router.findEndpoint(application, head.method(), target.rawPath());
        if (endpoint == null) {
            refuseRequest(Router.createRefusal(application, head.method(), target.rawPath()));
        } else {
            authenticateRequest(endpoint, head, target);
        }
    }

    private void authenticateRequest(Endpoint<B> endpoint, HttpRequest head, QueryStringDecoder target) {
        String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
        AuditContext<B> context = new AuditContext<>(endpoint, authorization);
        auditContext = context;
        CompletableFuture<B> authentication = resolveBackend(endpoint, authorization);
        isSuspended = true;
        authentication
                .thenApply(_ -> new Upload<>(
                        endpoint,
                        new ApiRequest(endpoint, head, target),
                        authorization,
                        new UploadRate(
                                service.stallTimeout.toNanos(), System.nanoTime(), service.bodyRefusalCount.get())))
                .whenCompleteAsync(
                        (accepted, failure) -> {
                            if (failure == null) {
                                context.backend = authentication.resultNow();
                                context.request = accepted.request();
                                startUpload(accepted, head);
                            } else {
                                refuseRequest(Reply.ofFailure(failure));
                            }
                        },
                        this::runOnEventLoop);
    }

    private CompletableFuture<B> resolveBackend(Endpoint<B> endpoint, @Nullable String authorization) {
        return endpoint.isPublic()
                ? CompletableFuture.completedFuture(application.getPublicBackend())
                : application.authenticate(
                        endpoint.path(), authorization, channel.pipeline().get(SslHandler.class) != null);
    }

    private void startUpload(Upload<B> accepted, HttpRequest head) {
        upload = accepted;
        keepsAlive = HttpUtil.isKeepAlive(head);
        if (HttpUtil.is100ContinueExpected(head)) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
        resumeInput();
    }

    private void receiveContent(HttpContent content) {
        Upload<B> current = upload;
        int byteCount = content.content().readableBytes();
        if (current == null) {
            discardedBytes += byteCount;
            if (discardedBytes > MAX_DISCARDED_BYTES) {
                channel.close();
            }
            return;
        }
        ApiRequest request = current.request();
        // The last quarter is for small requests, so that large uploads cannot get them refused.
        boolean isSmall = request.getBodyLength() + byteCount <= MAX_INLINE_BYTES;
        long limitBytes = service.maxBufferedBytes * (isSmall ? 4 : 3) / 4;
        if (chargeBytes(byteCount) > limitBytes && !current.endpoint().isPublic()) {
            service.bodyRefusalCount.incrementAndGet();
            throw new ArcstoreException(
                    ErrorCode.OVERLOADED,
                    "the server buffers more than " + limitBytes + " bytes of request bodies; retry later");
        }
        request.appendBody(content.content());
        connectionAccount.recordProgress();
        if (content instanceof LastHttpContent) {
            if (!current.endpoint().isPublic()) {
                pinAccounts();
            }
            sendReply(handleRequest(current));
        }
    }

    /** Runs after every read of the socket, since the bytes of a chunk's size line restart the stall timeout but add no content. */
    private void onInputDecoded() {
        updateSocketBufferUsage();
        Upload<B> current = upload;
        if (current == null) {
            return;
        }
        long bodyBytes = current.request().getBodyLength();
        if (!current.rate().recordProgress(bodyBytes, System.nanoTime(), service.bodyRefusalCount.get())) {
            keepsAlive = false;
            refuseRequest(Reply.ofError(
                    ErrorCode.OVERLOADED,
                    "the request body arrives too slowly, and other requests need its " + bodyBytes
                            + " bytes of memory; retry later"));
        }
    }

    /** An eviction while the handler runs would leave a write without a response. The timeout of its call bounds that time. */
    private void pinAccounts() {
        updateSocketBufferUsage();
        if (!connectionAccount.tryPin() || !socketBufferAccount.tryPin()) {
            throw new ArcstoreException(
                    ErrorCode.OVERLOADED,
                    "the requests in progress hold too many connections or bytes of request heads; retry later");
        }
    }

    private CompletableFuture<Reply> handleRequest(Upload<B> complete) {
        long startNanos = System.nanoTime();
        Endpoint<B> endpoint = complete.endpoint();
        Supplier<CompletableFuture<Reply>> handler = () -> CompletableFuture.completedFuture(complete)
                .thenComposeAsync(_ -> resolveBackend(endpoint, complete.authorization()), this::runOnEventLoop)
                .thenComposeAsync(
                        backend -> endpoint.handler().handleRequest(backend, complete.request()),
                        selectExecutor(complete.request().getBodyLength()));
        return (endpoint.isPublic()
                        ? handler.get()
                        : replyReservation.runRequest(handler, complete.request()::isRepeatable))
                .whenComplete((_, _) -> {
                    if (!endpoint.isPublic()) {
                        application.onHandled(endpoint, startNanos);
                    }
                });
    }

    private void refuseTruncatedBody(Upload<B> truncated, String cause) {
        keepsAlive = false;
        refuseRequest(Reply.ofError(
                ErrorCode.INVALID_REQUEST,
                "the request body is truncated after " + truncated.request().getBodyLength() + " bytes: " + cause));
    }

    private void refuseRequest(Reply refusal) {
        sendReply(CompletableFuture.completedFuture(refusal));
    }

    private void sendReply(CompletableFuture<Reply> pendingReply) {
        upload = null;
        isSuspended = true;
        pendingReply
                .thenCompose(reply ->
                        CompletableFuture.supplyAsync(reply::renderResponse, selectExecutor(reply.estimatedBytes())))
                .exceptionally(failure -> Reply.ofFailure(failure).renderResponse())
                .thenAcceptAsync(this::writeResponse, this::runOnEventLoop);
    }

    private void auditResponse(HttpResponseStatus status) {
        AuditContext<B> context = auditContext;
        auditContext = null;
        if (context != null) {
            List<AuditEvent> events = context.request == null ? List.of() : context.request.getAuditEvents();
            if (HttpAudit.isAudited(status, events)) {
                application.onAuditedResponse(
                        HttpAudit.create(context.endpoint, status, events, channel.remoteAddress()),
                        context.authorization,
                        context.backend);
            }
        }
    }

    private void writeResponse(FullHttpResponse response) {
        auditResponse(response.status());
        if (response.status().code() >= HttpResponseStatus.BAD_REQUEST.code()) {
            application.onErrorResponse(response.status());
        }
        boolean isLast = !keepsAlive
                || !application.allowsKeepAlive()
                || !channel.parent().isOpen();
        if (isLast || !protocolVersion.isKeepAliveDefault()) {
            response.headers().set("Connection", isLast ? "close" : "keep-alive");
        }
        if (isHeadRequest) {
            response.content().skipBytes(response.content().readableBytes());
        }
        chargeBytes(-chargedBytes);
        ChannelFuture transmission = replyReservation.isHeld()
                ? SlicedResponseWriter.writeResponse(
                        channel, response, service.stallTimeout.dividedBy(PROGRESS_CHECKS_PER_STALL_TIMEOUT), () -> {
                            if (replyReservation.isDelayingOthers()) {
                                abortConnection();
                            }
                        })
                : writeSmallResponse(response);
        connectionAccount.unpin();
        socketBufferAccount.unpin();
        transmission.addListener(write -> {
            unsentBytes = 0;
            updateSocketBufferUsage();
            socketBufferAccount.recordProgress();
            replyReservation.release();
            setRequestActive(false);
            if (!write.isSuccess()) {
                channel.close();
            } else if (isLast) {
                LingeringClose.start(channel, service.stallTimeout);
            } else {
                resumeInput();
            }
        });
    }

    /**
     * Sends {@code response} after the input of this iteration, so that the system calls of all responses are consecutive; see
     * journal/gateway-cpu.md.
     */
    private ChannelFuture writeSmallResponse(FullHttpResponse response) {
        int responseBytes = response.content().capacity();
        ByteBuf encoded = isHeadRequest ? null : InlineHead.prependHead(response);
        ChannelFuture transmission = encoded == null
                ? channel.write(response)
                : Objects.requireNonNull(encoderContext).write(encoded);
        channel.eventLoop().execute(() -> {
            channel.flush();
            if (!transmission.isDone()) {
                unsentBytes = responseBytes;
                updateSocketBufferUsage();
            }
        });
        return transmission;
    }

    private void resumeInput() {
        isSuspended = false;
        dispatchInput();
        if (recordGate != null && !isDispatching) {
            recordGate.resumeInput();
        }
    }

    private void setRequestActive(boolean isActive) {
        if (hasActiveRequest != isActive) {
            hasActiveRequest = isActive;
            service.activeRequestCount.addAndGet(isActive ? 1 : -1);
            if (isActive) {
                application.onRequestStarted();
            } else {
                application.onRequestEnded();
            }
        }
    }

    private void updateSocketBufferUsage() {
        socketBufferAccount.setUsage(
                decoder.getHeldBytes() + (recordGate == null ? 0 : recordGate.getHeldBytes()) + unsentBytes);
    }

    /** Closes the socket below any TLS handler, which would keep the output for seconds. Any thread may call it. */
    private void abortConnection() {
        channel.eventLoop().execute(() -> {
            if (channel.isOpen()) {
                channel.pipeline().firstContext().close();
            }
        });
    }

    /** Returns the bytes of bodies that all connections buffer afterwards. */
    private long chargeBytes(long byteCount) {
        chargedBytes += byteCount;
        return service.bufferedBytes.addAndGet(byteCount);
    }

    private Executor selectExecutor(long byteCount) {
        return byteCount > MAX_INLINE_BYTES ? service.workers : this::runOnEventLoop;
    }

    private void runOnEventLoop(Runnable task) {
        if (channel.eventLoop().inEventLoop()) {
            task.run();
        } else {
            channel.eventLoop().execute(task);
        }
    }
}
