import type { Caller } from './caller.js';
import { createError } from './errors.js';
import { type CallOptions, validateCount } from './options.js';
import type { Schema } from './types.js';

const DEFAULT_PAGE_SIZE = 1000;
const ITERATOR_WAIT_SECONDS = 10;
const MAX_WAIT_SECONDS = 60;

type ChangeFields<T> = Pick<Schema<'Change'>, 'time' | 'is_previous_omitted'> & {
  coordinate: string;
  version: string;
  previous_document?: T;
};

/** A `gap` follows an accepted loss: changes may be missing, so start again from a scan. */
export type Change<T = unknown> =
  | (ChangeFields<T> & { type: 'put'; document: T; expires_at?: string })
  | (ChangeFields<T> & { type: 'delete' | 'delete_subtree' | 'expire'; document?: undefined })
  | { type: 'gap'; time: string; coordinate?: undefined; version?: undefined; document?: undefined };

export type FeedPage<T = unknown> = Omit<Schema<'FeedPage'>, 'changes'> & { changes: Change<T>[] };

export interface FeedOptions extends CallOptions {
  /** Default: 0. */
  shard?: number | undefined;
  /** That of an earlier page, or `'now'`. Default: the oldest retained change. */
  cursor?: string | null | undefined;
}

export interface FeedReadOptions extends FeedOptions {
  /** Default: 1,000. With 0, the page has only a cursor. */
  limit?: number | undefined;
  /** How long to wait if there is no further change. `timeoutMs` starts after that. Default: 0. */
  waitSeconds?: number | undefined;
}

export interface ChangesOptions extends FeedOptions {
  /** The number of changes per request. Default: 1,000. */
  pageSize?: number | undefined;
  /** Gets each new cursor once the loop has processed all changes before it. The iteration awaits its result. */
  onCursor?: ((cursor: string) => unknown) | undefined;
}

/** Reads one feed. The cluster does not remember how far. */
export class Feed<T = unknown> {
  readonly #caller: Caller;
  readonly #name: string;

  constructor(caller: Caller, name: string) {
    this.#caller = caller;
    this.#name = name;
  }

  /** Reads one page. It has no changes only if the shard has no further one. */
  async read({ shard, cursor, limit, waitSeconds = 0, ...options }: FeedReadOptions = {}): Promise<FeedPage<T>> {
    if (typeof this.#name !== 'string' || !/^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/.test(this.#name)) {
      throw createError('INVALID_REQUEST', `'${this.#name}' is not the name of a feed`);
    }
    if (!(typeof waitSeconds === 'number' && waitSeconds >= 0 && waitSeconds <= MAX_WAIT_SECONDS)) {
      throw createError('INVALID_REQUEST', `waitSeconds is ${waitSeconds}; expected 0 to ${MAX_WAIT_SECONDS}`);
    }
    const request: Schema<'FeedRequest'> = { shard, cursor, limit, wait_seconds: waitSeconds };
    const path = `/v1/feeds/${this.#name}/read`;
    return this.#caller.runRead(
      { path, body: JSON.stringify(request), requiredField: 'changes', waitMs: 1000 * waitSeconds },
      options,
    );
  }

  /** Yields the changes of one shard, and waits for more until `signal` aborts or a page fails. */
  async *changes(options: ChangesOptions = {}): AsyncGenerator<Change<T>, never> {
    const { cursor: firstCursor, pageSize = DEFAULT_PAGE_SIZE, onCursor, ...readOptions } = options;
    validateCount('pageSize', pageSize);
    for (let cursor = firstCursor; ;) {
      const page = await this.read({ ...readOptions, cursor, limit: pageSize, waitSeconds: ITERATOR_WAIT_SECONDS });
      yield* page.changes;
      if (page.cursor !== cursor) {
        cursor = page.cursor;
        await onCursor?.(cursor);
      }
    }
  }
}
