import { Pool } from 'undici';

export interface HttpRequest {
  path: string;
  headers: Record<string, string>;
  /** Without one, the request is a GET. */
  body?: string;
}

/** `sendRequest` sets `cancel`, which then ends its request like an abort. */
export interface Cancellation {
  cancel?: () => void;
}

export interface HttpResponse {
  status: number;
  retryAfter: string | undefined;
  history: string | undefined;
  body: string;
}

export interface TransportFailure {
  cause: unknown;
  /** If false, no byte of the request has been or will be sent. */
  isSent: boolean;
}

/** The connections to one URL. */
export class Transport {
  readonly url: string;
  lastResponseTime = 0;
  readonly #pool: Pool;
  readonly #basePath: string;

  constructor(url: URL, ca: string | Uint8Array | undefined, maxConnections: number) {
    this.#basePath = url.pathname.replace(/\/$/, '');
    this.url = url.origin + this.#basePath;
    this.#pool = new Pool(url.origin, {
      connections: maxConnections,
      connect: ca === undefined ? {} : { ca: Buffer.from(ca) },
      keepAliveTimeout: 60_000,
      headersTimeout: 0,
      bodyTimeout: 0,
    });
  }

  /** Sends `request` once. A timeout or an abort closes its connection, so no later request gets its response. */
  sendRequest(
    request: HttpRequest,
    timeoutMs: number,
    signal?: AbortSignal,
    cancellation?: Cancellation,
  ): Promise<HttpResponse | TransportFailure> {
    return new Promise((resolve) => {
      const chunks: Buffer[] = [];
      let status = 0;
      let retryAfter: string | undefined;
      let history: string | undefined;
      let isSettled = false;
      let controller: { abort(reason: Error): void } | undefined;

      const settle = (result: HttpResponse | TransportFailure) => {
        isSettled = true;
        clearTimeout(timer);
        signal?.removeEventListener('abort', onAbort);
        resolve(result);
      };
      const abortRequest = (cause: unknown) => {
        settle({ cause, isSent: controller !== undefined });
        controller?.abort(new Error('the request was aborted'));
      };
      const onAbort = () => abortRequest(signal?.reason);
      const timer = setTimeout(
        () => abortRequest(new Error(`no response within ${Math.round(timeoutMs)} ms`)),
        Math.ceil(timeoutMs),
      );
      signal?.addEventListener('abort', onAbort);

      if (cancellation) {
        cancellation.cancel = onAbort;
      }
      // Unlike Pool.request, dispatch tells whether the request has reached a connection.
      this.#pool.dispatch(
        {
          method: request.body === undefined ? 'GET' : 'POST',
          path: this.#basePath + request.path,
          headers: request.headers,
          body: request.body ?? null,
        },
        {
          onRequestStart(started) {
            controller = started;
            if (isSettled) {
              started.abort(new Error('the request was aborted in the queue'));
            }
          },
          onResponseStart: (_controller, statusCode, headers) => {
            this.lastResponseTime = performance.now();
            status = statusCode;
            retryAfter = headers['retry-after']?.toString();
            history = headers['arcstore-history']?.toString();
          },
          onResponseData: (_controller, chunk) => chunks.push(chunk),
          onResponseEnd: () => settle({ status, retryAfter, history, body: Buffer.concat(chunks).toString() }),
          onResponseError: (_controller, cause) => settle({ cause, isSent: controller !== undefined }),
        },
      );
    });
  }

  close(): Promise<void> {
    return this.#pool.destroy();
  }
}
