import type { Caller } from './caller.js';
import { type Coordinate, formatCoordinate } from './coordinate.js';
import { stringifyJson } from './json.js';
import type { CallOptions } from './options.js';
import type { Numeric, QueryPage, Schema } from './types.js';

export interface QueryCountOptions extends Pick<Schema<'QueryRequest'>, 'where'>, CallOptions {
  /** The root to search. A global index takes none. */
  root?: Coordinate | undefined;
  /** The values of the first fields, or of all fields of a global index. */
  equals?: readonly (string | Numeric | boolean | null)[] | undefined;
  /** Exclusive lower bound of the next field, in either order. */
  after?: string | Numeric | undefined;
  /** Exclusive upper bound of the next field, in either order. */
  before?: string | Numeric | undefined;
}

export interface QueryOptions extends QueryCountOptions, Pick<Schema<'QueryRequest'>, 'order' | 'fields' | 'cursor'> {
  /** The number of documents per request, to each of which `timeoutMs` applies. Default: 100. */
  pageSize?: number | undefined;
}

export function sendQuery<T>(
  caller: Caller,
  { index, limit, select, isPage }: Pick<Schema<'QueryRequest'>, 'index' | 'limit' | 'select'> & { isPage: boolean },
  { root, equals, after, before, order, where, fields, cursor, ...callOptions }: Omit<QueryOptions, 'pageSize'>,
): Promise<QueryPage<T>> {
  const path = root === undefined ? undefined : formatCoordinate(root);
  const body = stringifyJson({ index, root: path, equals, after, before, order, limit, where, fields, select, cursor });
  return caller.runRead(
    { path: '/v1/query', body, requiredField: 'documents', isPage, ...(path !== undefined && { coordinates: [path] }) },
    callOptions,
  );
}
