/** Compares a page through the client with a bare undici request plus JSON.parse. Run: node build/test/benchmark.js */
import { Pool } from 'undici';
import { Arcstore, type Subring, startTestStore } from '../src/index.js';

const ROUND_COUNT = 5;
const TURNS_PER_ROUND = 30;
const PAGES_PER_TURN = 100;
const SUBRINGS: Subring[] = [
  { path: 'profile', depth: 0 },
  { path: 'orders', limit: 10, order: 'desc' },
  { path: 'billing', depth: 0 },
];

const store = await startTestStore();
// With the URL of the node, the client also finds the route and returns its history.
const url = `http://${store.seeds[0]}`;
const db = new Arcstore({ urls: [url], token: store.token });
const pool = new Pool(url);

async function readBarePage(coordinate: string): Promise<unknown> {
  const response = await pool.request({
    method: 'POST',
    path: '/v1/read',
    headers: { authorization: `Bearer ${store.token}`, 'content-type': 'application/json' },
    body: JSON.stringify({ coordinate, subrings: SUBRINGS }),
  });
  return response.body.json();
}

/** Adds the share of one turn to the microseconds per page, of wall-clock time and of this process's CPU time. */
async function measurePages(readPage: () => Promise<unknown>, times: [number, number]): Promise<void> {
  const startUsage = process.cpuUsage();
  const startMs = performance.now();
  for (let index = 0; index < PAGES_PER_TURN; index++) {
    await readPage();
  }
  const { user, system } = process.cpuUsage(startUsage);
  times[0] += ((performance.now() - startMs) * 1000) / (TURNS_PER_ROUND * PAGES_PER_TURN);
  times[1] += (user + system) / (TURNS_PER_ROUND * PAGES_PER_TURN);
}

for (const [name, reference] of Object.entries({ short: 1042, double: 0.1 + 0.2, int64: 2n ** 62n + 1n })) {
  const root = `users/${name}`;
  const batch = db.batch().put(`${root}/profile`, { country: 'FI' }).put(`${root}/billing`, { status: 'valid' });
  for (let index = 0; index < 10; index++) {
    const items = Array.from({ length: 8 }, (_, line) => ({ sku: `sku-${line}`, title: 'A teapot', price: 12.95 }));
    batch.put(`${root}/orders/${index}`, { date: '2011-12-09T12:50:00', reference, items });
  }
  await batch.commit();
  // Round 0 is the warm-up.
  for (let round = 0; round <= ROUND_COUNT; round++) {
    const bare: [number, number] = [0, 0];
    const client: [number, number] = [0, 0];
    // Short turns expose both to the same load of the machine.
    for (let turn = 0; turn < TURNS_PER_ROUND; turn++) {
      await measurePages(() => readBarePage(root), bare);
      await measurePages(() => db.read(root, SUBRINGS), client);
    }
    const [wall, cpu] = ([0, 1] as const).map(
      (index) => `${client[index].toFixed()}/${bare[index].toFixed()} us = ${(client[index] / bare[index]).toFixed(2)}`,
    );
    if (round > 0) {
      console.log(`${name}: wall ${wall}, CPU ${cpu}`);
    }
  }
}
await store.stop();
