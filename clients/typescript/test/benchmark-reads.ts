/** Times the rows of scripts/benchmark-reads, on its documents. Run: node build/test/benchmark-reads.js CLUSTER_FILE */
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { Arcstore } from '../src/index.js';

const MIN_DURATION_MS = 3000;

const { gateway, token } = JSON.parse(readFileSync(process.argv[2] ?? '', 'utf8'));
const db = new Arcstore({ urls: [gateway], token });

async function measureOperation(name: string, expected: number, operation: () => Promise<number>): Promise<void> {
  const times: number[] = [];
  for (const endMs = performance.now() + MIN_DURATION_MS; performance.now() < endMs;) {
    const startMs = performance.now();
    assert.equal(await operation(), expected);
    times.push(performance.now() - startMs);
  }
  const median = times.sort((left, right) => left - right)[times.length >> 1]?.toFixed(2);
  console.log(`${name} typescript: median ${median} ms, peak RSS ${process.resourceUsage().maxRSS >> 10} MiB`);
}

await measureOperation('single-get 1', 1, async () => ((await db.get('bench-operations-products/0')) ? 1 : 0));
for (const count of [10, 30, 1000]) {
  const coordinates = Array.from({ length: count }, (_, index) => ['bench-operations-products', index]);
  await measureOperation(
    `multi-get ${count}`,
    count,
    async () => (await db.getMany(coordinates)).filter(Boolean).length,
  );
}
for (const count of [10, 1_000_000]) {
  await measureOperation(`count ${count}`, count / 10, () =>
    db.count(['bench-operations-sellers', count, 'orders'], { where: [{ field: '/status', op: 'eq', value: 'open' }] }),
  );
  await measureOperation(`scan ${count}`, count, async () => {
    let documentCount = 0;
    for await (const _ of db.scan(`bench-operations-users-${count}/*/*`)) {
      documentCount++;
    }
    return documentCount;
  });
}
