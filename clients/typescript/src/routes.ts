import type { IHasher } from 'hash-wasm';
import type { Schema } from './types.js';

const DEFAULT_ROOT_DEPTH = 2;

/** The nodes that own each root. It is only a hint: a node refuses or forwards a call that is not its own. */
export class RouteTable<Server> {
  readonly #hasher: IHasher;
  readonly #rootDepths: Map<string, number>;
  readonly #routes: { start: number; owners: Server[]; isSplit: boolean }[];

  private constructor(hasher: IHasher, table: Schema<'RouteTable'>, servers: readonly Server[]) {
    this.#hasher = hasher;
    this.#rootDepths = new Map(table.root_depths.map((rule) => [rule.first_segment, rule.depth]));
    this.#routes = table.routes.map((route) => ({
      start: route.start,
      owners: route.owners.flatMap((index) => servers[index] ?? []),
      isSplit: route.is_split,
    }));
  }

  /** `servers` has one element for each of the table's URLs. */
  static async create<Server>(table: Schema<'RouteTable'>, servers: readonly Server[]): Promise<RouteTable<Server>> {
    // A client of gateways never loads this module.
    const { createXXHash3 } = await import('hash-wasm');
    return new RouteTable(await createXXHash3(), table, servers);
  }

  /** Returns the first 32 bits of the hash of the root of `coordinate`. */
  computeHash(coordinate: string): number {
    const segments = coordinate.split('/');
    const depth = Math.min(segments.length, this.#rootDepths.get(segments[0] as string) ?? DEFAULT_ROOT_DEPTH);
    let root = '';
    for (let index = 0; index < depth; index++) {
      root += encodeSegment(segments[index] as string);
    }
    const digest = this.#hasher.init().update(root).digest('binary');
    return digest.subarray(0, 4).reduce((hash, byte) => 256 * hash + byte, 0);
  }

  /** Returns the owners in the order of preference. */
  findOwners(hash: number): readonly Server[] {
    let [low, high] = [0, this.#routes.length];
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      [low, high] = (this.#routes[middle]?.start ?? 0) <= hash ? [middle, high] : [low, middle];
    }
    const { owners = [], isSplit = false } = this.#routes[low] ?? {};
    const offset = isSplit ? Math.floor(Math.random() * owners.length) : 0;
    return offset === 0 ? owners : [...owners.slice(offset), ...owners.slice(0, offset)];
  }
}

/** See "Positions" in docs/internals/formats.md. */
function encodeSegment(segment: string): string {
  if (!/^[0-9]{1,20}$/.test(segment)) {
    return ` ${segment}\0`;
  }
  const digits = segment.replace(/^0+/, '');
  return String.fromCharCode(1 + digits.length) + digits + String.fromCharCode(segment.length - digits.length);
}
