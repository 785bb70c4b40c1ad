import { classifyAttempt } from './attempt.js';
import { Balancer } from './balancer.js';
import { parseUrl } from './options.js';
import { RouteTable } from './routes.js';
import { Transport } from './transport.js';
import type { Schema } from './types.js';

const REFRESH_INTERVAL_MS = 60_000;
const MIN_REFRESH_INTERVAL_MS = 1000;
const REFRESH_TIMEOUT_MS = 5000;

/** The configured URLs, which are the seeds, and the nodes that the client has discovered through them. */
export class Servers {
  readonly balancer: Balancer<Transport>;
  routes: RouteTable<Transport> | undefined;
  readonly #createTransport: (url: URL) => Transport;
  readonly #transports = new Map<string, Transport>();
  #lastRefreshTime = Number.NEGATIVE_INFINITY;
  #refreshIntervalMs = 0;
  #isClosed = false;

  constructor(urls: readonly string[], ca: string | Uint8Array | undefined, maxConnections: number) {
    this.#createTransport = (url) => new Transport(url, ca, maxConnections);
    this.balancer = new Balancer([...new Set(urls.map((url) => this.#obtainTransport(url)))]);
  }

  /** Returns those of `urls` that are known. */
  findServers(urls: readonly string[]): Transport[] {
    return urls.flatMap((url) => this.#transports.get(url) ?? []);
  }

  /** Makes the next refresh due within a second of the last. */
  expireRoutes(): void {
    this.#refreshIntervalMs = Math.min(this.#refreshIntervalMs, MIN_REFRESH_INTERVAL_MS);
  }

  /** Fetches the routes from `source` in the background, if that is due. */
  refreshRoutes(source: Transport, headers: Record<string, string>): void {
    if (performance.now() >= this.#lastRefreshTime + this.#refreshIntervalMs) {
      this.#lastRefreshTime = performance.now();
      this.#refreshIntervalMs = REFRESH_INTERVAL_MS;
      // Without routes, the seeds forward the calls.
      this.#fetchRoutes(source, headers).catch(() => this.expireRoutes());
    }
  }

  async close(): Promise<void> {
    this.#isClosed = true;
    await Promise.all(Array.from(this.#transports.values(), (transport) => transport.close()));
  }

  async #fetchRoutes(source: Transport, headers: Record<string, string>): Promise<void> {
    const outcome = await source.sendRequest({ path: '/v1/routes', headers }, REFRESH_TIMEOUT_MS);
    const attempt = classifyAttempt(source.url, outcome, 'routes');
    const table = 'result' in attempt ? (attempt.result as Schema<'RouteTable'>) : undefined;
    if (!table?.routes.length || this.#isClosed) {
      this.expireRoutes();
      return;
    }
    const nodes = table.urls.map((url) => this.#obtainTransport(url));
    this.routes = await RouteTable.create(table, nodes);
    this.balancer.setNodes(nodes);
    for (const [url, transport] of this.#transports) {
      if (!nodes.includes(transport) && !this.balancer.seeds.includes(transport)) {
        this.#transports.delete(url);
        void transport.close();
      }
    }
  }

  #obtainTransport(text: string): Transport {
    const url = parseUrl(text);
    const key = url.href.replace(/\/$/, '');
    const transport = this.#transports.get(key) ?? this.#createTransport(url);
    this.#transports.set(key, transport);
    return transport;
  }
}
