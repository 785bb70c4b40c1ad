import { execFile } from 'node:child_process';
import { promisify } from 'node:util';
import { Arcstore, startTestStore, type TestStore } from 'arcstore';
import { SearchView } from './search.js';
import { createServer } from './server.js';
import { Shop } from './shop.js';

/** What an administrator runs once for a cluster. */
const SETUP_COMMANDS = [
  'index create by_email --pattern users/*/profile --field /email --scope global --unique',
  'index create by_status --pattern sellers/*/orders/* --field /status --field /date',
  'feed create search --prefix sellers',
];

/** Serves the shop on loopback, on a temporary store. */
export async function startShop(port: number, cartTtlSeconds?: number) {
  const store = await startTestStore();
  await Promise.all(SETUP_COMMANDS.map((command) => runCommand(store, command)));
  const db = new Arcstore({ urls: store.seeds.map((address) => `http://${address}`), token: store.token });
  const search = new SearchView(db);
  const stopping = new AbortController();
  const following = search.followChanges(stopping.signal);
  const server = createServer(new Shop(db, cartTtlSeconds), search);
  return {
    url: await server.listen({ host: '127.0.0.1', port }),
    async stop(): Promise<void> {
      stopping.abort();
      await Promise.all([server.close(), following]);
      await db.close();
      await store.stop();
    },
  };
}

async function runCommand(store: TestStore, command: string): Promise<void> {
  await promisify(execFile)(
    process.env.ARCSTORE_COMMAND || 'arcstore',
    [...command.split(' '), '--seeds', store.seeds.join(',')],
    { env: { ...process.env, ARCSTORE_TOKEN: store.token } },
  );
}
