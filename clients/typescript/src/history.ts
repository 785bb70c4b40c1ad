const MAX_HEADER_LENGTH = 8000;
const MAX_CLUSTER_ENTRIES = 4;
const MAX_ARC_ENTRIES = 50_000;
const BUCKET_BITS = 12;

interface Entry {
  text: string;
}

/**
 * What nodes have shown this client, in the header `Arcstore-History`. A node refuses a request that has seen more than
 * its disk holds. Of the entries `NAME=VALUE` with one name, the greatest counts. A name starts with `*`, or with the
 * range of the 16-bit root hashes that it concerns.
 */
export class History {
  readonly #clusterEntries = new Map<string, Entry>();
  readonly #arcEntries = new Map<string, Entry>();
  readonly #buckets = new Map<number, Entry[]>();

  get isEmpty(): boolean {
    return this.#clusterEntries.size === 0;
  }

  recordHeader(header: string): void {
    for (const text of header.split(',')) {
      const name = text.slice(0, text.indexOf('='));
      const known = this.#clusterEntries.get(name) ?? this.#arcEntries.get(name);
      if (known) {
        if (text > known.text) {
          known.text = text;
        }
      } else if (name.startsWith('*')) {
        this.#clusterEntries.set(name, { text });
        if (this.#clusterEntries.size > MAX_CLUSTER_ENTRIES) {
          this.#clusterEntries.delete(this.#clusterEntries.keys().next().value as string);
        }
      } else {
        this.#addArcEntry(name, { text });
      }
    }
  }

  /** Returns the entries for the roots with these 32-bit `hashes`, or for any roots. The latest ones have priority. */
  formatHeader(hashes: readonly number[] | undefined): string {
    let header = '';
    for (const { text } of this.#clusterEntries.values()) {
      header += header ? `,${text}` : text;
    }
    const entries = this.#findEntries(hashes);
    for (let index = entries.length - 1; index >= 0; index--) {
      const { text } = entries[index] as Entry;
      if (header.length + text.length >= MAX_HEADER_LENGTH) {
        break;
      }
      header += `,${text}`;
    }
    return header;
  }

  #findEntries(hashes: readonly number[] | undefined): readonly Entry[] {
    if (hashes === undefined) {
      return [...this.#arcEntries.values()];
    }
    const buckets = hashes.map((hash) => this.#buckets.get(hash >>> (32 - BUCKET_BITS)) ?? []);
    return buckets.length === 1 ? (buckets[0] as Entry[]) : [...new Set(buckets.flat())];
  }

  #addArcEntry(name: string, entry: Entry): void {
    if (this.#arcEntries.size >= MAX_ARC_ENTRIES) {
      this.#arcEntries.clear();
      this.#buckets.clear();
    }
    this.#arcEntries.set(name, entry);
    const lastBucket = Number.parseInt(name.slice(5, 9), 16) >> (16 - BUCKET_BITS);
    for (let bucket = Number.parseInt(name.slice(0, 4), 16) >> (16 - BUCKET_BITS); bucket <= lastBucket; bucket++) {
      this.#buckets.set(bucket, [...(this.#buckets.get(bucket) ?? []), entry]);
    }
  }
}
