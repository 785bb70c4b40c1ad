import { setTimeout } from 'node:timers/promises';
import { type Arcstore, CursorExpiredError, splitCoordinate } from 'arcstore';
import type { Product } from './shop.js';

const MAX_RESULTS = 30;
const RETRY_DELAY_MS = 1000;

/** A copy of all products in memory, which the feed `search` keeps current. A search engine would take its role. */
export class SearchView {
  readonly #db: Arcstore;
  #products = new Map<string, Product>();

  constructor(db: Arcstore) {
    this.#db = db;
  }

  /** Returns the products whose title contains every word of `text`. */
  findProducts(text: string) {
    const words = text.toLowerCase().split(/\s+/);
    return [...this.#products]
      .filter(([, { title }]) => words.every((word) => title.toLowerCase().includes(word)))
      .slice(0, MAX_RESULTS)
      .map(([coordinate, product]) => {
        const [, sellerId, , sku] = splitCoordinate(coordinate);
        return { sellerId, sku, ...product };
      });
  }

  /** Follows the feed until `signal` aborts. It starts from a scan, and does so again if changes are missing. */
  async followChanges(signal: AbortSignal): Promise<void> {
    let cursor: string | undefined;
    while (!signal.aborted) {
      try {
        cursor ??= await this.#loadProducts(signal);
        const onCursor = (next: string) => {
          cursor = next;
        };
        for await (const change of this.#db.feed<Product>('search').changes({ cursor, onCursor, signal })) {
          // The shop deletes no subtrees, so a scan after one is rare.
          if (change.type === 'gap' || change.type === 'delete_subtree') break;
          if (splitCoordinate(change.coordinate)[2] !== 'products') continue;
          if (change.type === 'put') this.#products.set(change.coordinate, change.document);
          else this.#products.delete(change.coordinate);
        }
        cursor = undefined;
      } catch (error) {
        if (signal.aborted) return;
        if (error instanceof CursorExpiredError) cursor = undefined;
        console.error(`The search view is behind: ${error}`);
        await setTimeout(RETRY_DELAY_MS);
      }
    }
  }

  /** Returns a cursor from before the scan. A change that the scan has seen too does no harm. */
  async #loadProducts(signal: AbortSignal): Promise<string> {
    const { cursor } = await this.#db.feed('search').read({ cursor: 'now', limit: 0, signal });
    const products = new Map<string, Product>();
    for await (const { coordinate, document } of this.#db.scan<Product>('sellers/*/products/*', { signal })) {
      products.set(coordinate, document);
    }
    this.#products = products;
    return cursor;
  }
}
