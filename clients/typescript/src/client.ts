import { computeBackoffMs, sleep } from './backoff.js';
import { Batch, type DeleteOptions, type Expiry, type IncrementOptions, type StoreOptions } from './batch.js';
import { Caller } from './caller.js';
import { type Coordinate, formatCoordinate, formatSegment } from './coordinate.js';
import { ConditionFailedError, createError } from './errors.js';
import { Feed } from './feed.js';
import { stringifyJson } from './json.js';
import {
  type ArcstoreOptions,
  type CallOptions,
  rejectUnknownOptions,
  validateCount,
  validateTimeout,
  type WriteOptions,
} from './options.js';
import { type QueryCountOptions, type QueryOptions, sendQuery } from './query.js';
import type { BatchResult, Numeric, Page, QueryPage, ScanPage, Schema, Subring, VersionedDocument } from './types.js';

const DEFAULT_PAGE_SIZE = 1000;
/** A larger read can be slow on a healthy node. */
const MAX_PAGE_DOCUMENTS = 100;

export interface ListOptions
  extends Pick<Subring, 'depth' | 'order' | 'after' | 'before' | 'where' | 'fields'>,
    CallOptions {
  /** The number of documents per request, to each of which `timeoutMs` applies. Default: 1,000. */
  pageSize?: number | undefined;
}

export interface CountOptions extends Pick<Subring, 'depth' | 'after' | 'before' | 'where'>, CallOptions {}

export interface ScanOptions extends Pick<ListOptions, 'where' | 'fields' | 'pageSize'>, CallOptions {
  /** Which of `segmentCount` disjoint shares of the roots to visit, from 0. Parallel workers take one each. */
  segment?: number | undefined;
  segmentCount?: number | undefined;
  /** From an earlier page of the same pattern and segment. */
  cursor?: string | null | undefined;
}

/** A client of one cluster. Create one per process. It connects at its first call. */
export class Arcstore {
  readonly #caller: Caller;

  constructor(options: ArcstoreOptions) {
    this.#caller = new Caller(options);
  }

  /** Returns the document with its version, or `undefined` if it is absent. `T` is not checked. */
  async get<T = unknown>(coordinate: Coordinate, options: CallOptions = {}): Promise<VersionedDocument<T> | undefined> {
    const page = await this.read<[T]>(coordinate, [{ depth: 0 }], options);
    return page.subrings[0].documents[0];
  }

  /** Returns up to 1,000 documents of any roots, in order, with `undefined` for an absent one. Together they are no snapshot. */
  async getMany<T = unknown>(
    coordinates: readonly Coordinate[],
    options: CallOptions = {},
  ): Promise<(VersionedDocument<T> | undefined)[]> {
    const request: Schema<'GetRequest'> = {
      coordinates: coordinates.map((coordinate) => formatCoordinate(coordinate)),
    };
    const { results } = await this.#caller.runRead<{ results: (VersionedDocument<T> | null)[] }>(
      {
        path: '/v1/get',
        body: JSON.stringify(request),
        requiredField: 'results',
        coordinates: request.coordinates,
        isPage: coordinates.length <= MAX_PAGE_DOCUMENTS,
      },
      options,
    );
    return results.map((result) => result ?? undefined);
  }

  /** Reads one snapshot of several subrings of one root. */
  async read<T extends unknown[]>(
    coordinate: Coordinate,
    subrings: readonly [...{ [Index in keyof T]: Subring }],
    options: CallOptions = {},
  ): Promise<Page<T>> {
    const request: Schema<'ReadRequest'> = {
      coordinate: formatCoordinate(coordinate),
      subrings: (subrings as readonly Subring[]).map(formatSubring),
    };
    // Only the value of a predicate can need the slower, exact serializer.
    const body = request.subrings?.some(({ where }) => where) ? stringifyJson(request) : JSON.stringify(request);
    const isPage = (subrings as readonly Subring[]).every(isPageSubring);
    return this.#caller.runRead(
      { path: '/v1/read', body, requiredField: 'subrings', coordinates: [request.coordinate], isPage },
      options,
    );
  }

  /** Yields the document at `coordinate`, if any, and its descendants to `depth`, by default 1. Each page is its own snapshot. */
  list<T = unknown>(coordinate: Coordinate, options: ListOptions = {}): AsyncGenerator<VersionedDocument<T>, void> {
    const { depth, order, after, before, where, fields, pageSize = DEFAULT_PAGE_SIZE, ...callOptions } = options;
    return followCursors(async (cursor) => {
      validateCount('pageSize', pageSize);
      const subring = { depth, order, after, before, where, fields, limit: pageSize, cursor };
      return (await this.read<[T]>(coordinate, [subring], callOptions)).subrings[0];
    });
  }

  /** Counts what {@link list} would yield. Beyond the work limit of one request, it adds up several snapshots. */
  async count(coordinate: Coordinate, options: CountOptions = {}): Promise<number> {
    const { depth, after, before, where, ...callOptions } = options;
    return sumCounts(async (cursor) => {
      const subring: Subring = { depth, after, before, where, cursor, select: 'count' };
      return (await this.read<[unknown]>(coordinate, [subring], callOptions)).subrings[0];
    });
  }

  /**
   * Yields the documents of all roots that match `pattern`, in which a segment `*` matches one, and a final `**` any
   * number. It is no snapshot: it yields each document that matches throughout exactly once.
   */
  scan<T = unknown>(pattern: string, options: ScanOptions = {}): AsyncGenerator<VersionedDocument<T>, void> {
    return followCursors((cursor) => this.scanPage<T>(pattern, { ...options, cursor: cursor ?? options.cursor }));
  }

  /** Returns one page of a {@link scan}, for a worker that saves its cursor. */
  async scanPage<T = unknown>(pattern: string, options: ScanOptions = {}): Promise<ScanPage<T>> {
    const { segment, segmentCount, where, fields, cursor, pageSize = DEFAULT_PAGE_SIZE, ...callOptions } = options;
    validateCount('pageSize', pageSize);
    if (typeof pattern !== 'string') {
      throw createError('INVALID_REQUEST', `pattern has the type ${typeof pattern}; expected a string`);
    }
    const request: Schema<'ScanRequest'> = {
      pattern,
      segment,
      segment_count: segmentCount,
      where,
      fields,
      limit: pageSize,
      cursor,
    };
    return this.#caller.runRead(
      { path: '/v1/scan', body: stringifyJson(request), requiredField: 'documents' },
      callOptions,
    );
  }

  /** Yields the documents that `index` finds, in its order. Each page has every write that was acknowledged before it. */
  query<T = unknown>(index: string, options: QueryOptions = {}): AsyncGenerator<VersionedDocument<T>, void> {
    return followCursors((cursor) => this.queryPage<T>(index, { ...options, cursor: cursor ?? options.cursor }));
  }

  /** Returns one page of a {@link query}. It can be short and still have a cursor. */
  async queryPage<T = unknown>(index: string, options: QueryOptions = {}): Promise<QueryPage<T>> {
    const { pageSize = MAX_PAGE_DOCUMENTS, ...selection } = options;
    validateCount('pageSize', pageSize);
    const isPage = isPageSubring({ where: selection.where, limit: pageSize });
    return sendQuery(this.#caller, { index, limit: pageSize, isPage }, selection);
  }

  /** Counts what {@link query} would yield. Beyond the work limit of one request, it adds up several. */
  async queryCount(index: string, options: QueryCountOptions = {}): Promise<number> {
    return sumCounts((cursor) =>
      sendQuery(this.#caller, { index, select: 'count', isPage: false }, { ...options, cursor }),
    );
  }

  async put(
    coordinate: Coordinate,
    document: unknown,
    options: StoreOptions & WriteOptions = {},
  ): Promise<BatchResult> {
    return this.#writeOperation(options, (batch, putOptions) => batch.put(coordinate, document, putOptions));
  }

  /** Like {@link put}, but throws a `ConditionFailedError` if the document exists. */
  async create(coordinate: Coordinate, document: unknown, options: Expiry & WriteOptions = {}): Promise<BatchResult> {
    return this.#writeOperation(options, (batch, expiry) => batch.create(coordinate, document, expiry));
  }

  /** Applies a JSON Merge Patch. Throws a `NotFoundError` if the document is absent. */
  async patch(
    coordinate: Coordinate,
    mergePatch: object,
    options: StoreOptions & WriteOptions = {},
  ): Promise<BatchResult> {
    return this.#writeOperation(options, (batch, patchOptions) => batch.patch(coordinate, mergePatch, patchOptions));
  }

  /** Succeeds also if the document is absent. */
  async delete(coordinate: Coordinate, options: DeleteOptions & WriteOptions = {}): Promise<BatchResult> {
    return this.#writeOperation(options, (batch, deleteOptions) => batch.delete(coordinate, deleteOptions));
  }

  /** Adds `amount` to the number at the JSON Pointer `field`, exactly, and returns the sum as `value`. */
  async increment(
    coordinate: Coordinate,
    field: string,
    amount: Numeric,
    options: IncrementOptions & WriteOptions = {},
  ): Promise<{ version: string; value: Numeric }> {
    const { version, results } = await this.#writeOperation(options, (batch, incrementOptions) =>
      batch.increment(coordinate, field, amount, incrementOptions),
    );
    return { version, value: results[0]?.value as Numeric };
  }

  /** Starts a transaction, which is an atomic batch in up to 100 roots. */
  transaction(): Batch {
    return new Batch(this.#caller, '/v1/transaction');
  }

  /** Starts an atomic batch within one root. */
  batch(): Batch {
    return new Batch(this.#caller, '/v1/batch');
  }

  /**
   * Replaces a document with the result of `transform`, by compare-and-set, and returns what is then stored. After a
   * conflict it calls `transform` again, until the timeout. `transform` gets `undefined` for an absent document, and
   * returns `undefined` to write nothing. The document keeps its expiry time.
   */
  async update<T = unknown>(
    coordinate: Coordinate,
    transform: (document: T | undefined) => T | undefined | Promise<T | undefined>,
    { timeoutMs = this.#caller.timeoutMs, signal, ...rest }: CallOptions = {},
  ): Promise<VersionedDocument<T> | undefined> {
    rejectUnknownOptions(rest);
    const deadline = performance.now() + validateTimeout(timeoutMs);
    const getOptions = () => ({ timeoutMs: getRemainingMs(deadline), signal });
    for (let retryIndex = 0; ; retryIndex++) {
      const current = await this.get<T>(coordinate, getOptions());
      const document = await transform(current?.document);
      if (document === undefined) {
        return current;
      }
      try {
        const putOptions = current ? { ifVersion: current.version, expiresAt: current.expires_at } : { ifAbsent: true };
        const { version } = await this.put(coordinate, document, { ...putOptions, ...getOptions() });
        return { coordinate: formatCoordinate(coordinate), ...current, version, document };
      } catch (error) {
        const delayMs = computeBackoffMs(retryIndex);
        if (!(error instanceof ConditionFailedError) || performance.now() + delayMs >= deadline) {
          throw error;
        }
        await sleep(delayMs, signal);
      }
    }
  }

  /** Returns a reader of the feed `name`. `T` is the type of its documents, and is not checked. */
  feed<T = unknown>(name: string): Feed<T> {
    return new Feed(this.#caller, name);
  }

  /** Closes the connections, which fails the calls in progress. Idle connections do not keep a process running. */
  close(): Promise<void> {
    return this.#caller.close();
  }

  #writeOperation<Fields>(
    { timeoutMs, signal, idempotencyKey, ...fields }: Fields & WriteOptions,
    addOperation: (batch: Batch, fields: Omit<Fields & WriteOptions, keyof WriteOptions>) => Batch,
  ): Promise<BatchResult> {
    return addOperation(this.batch(), fields).commit({ timeoutMs, signal, idempotencyKey });
  }
}

function isPageSubring({ where, select, limit = 0 }: Subring): boolean {
  return !where?.length && select !== 'count' && limit <= MAX_PAGE_DOCUMENTS;
}

function formatSubring(subring: Subring): Schema<'Subring'> {
  // The copy would take a tenth of the time of a page.
  if (typeof subring.path === 'string' && subring.after === undefined && subring.before === undefined) {
    return subring as Schema<'Subring'>;
  }
  const { path, after, before, ...selection } = subring;
  return {
    ...selection,
    path: path === undefined ? undefined : formatCoordinate(path),
    after: after === undefined ? undefined : formatSegment(after),
    before: before === undefined ? undefined : formatSegment(before),
  };
}

function getRemainingMs(deadline: number): number {
  const remainingMs = deadline - performance.now();
  if (remainingMs <= 0) {
    throw createError('UNAVAILABLE', 'the timeout of the update has passed, and nothing was written');
  }
  return remainingMs;
}

async function sumCounts(
  fetchPage: (cursor: string | null) => Promise<{ count?: number | undefined; cursor: string | null }>,
): Promise<number> {
  let total = 0;
  let cursor: string | null = null;
  do {
    const page = await fetchPage(cursor);
    total += page.count ?? 0;
    cursor = page.cursor;
  } while (cursor !== null);
  return total;
}

/** A page can be empty and still have a cursor. */
async function* followCursors<Item>(
  fetchPage: (cursor: string | null) => Promise<{ documents: Item[]; cursor: string | null }>,
): AsyncGenerator<Item, void> {
  let cursor: string | null = null;
  do {
    const page = await fetchPage(cursor);
    yield* page.documents;
    cursor = page.cursor;
  } while (cursor !== null);
}
