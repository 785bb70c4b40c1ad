/** What clients/conformance cannot express. */
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { createServer, type IncomingMessage } from 'node:http';
import type { AddressInfo } from 'node:net';
import { after, type TestContext, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { Arcstore, OutcomeUnknownError, startTestStore } from '../src/index.js';

const store = await startTestStore();
const db = new Arcstore({ urls: [store.url], token: store.token });
after(() => store.stop());

/** Returns a client with one connection to a server that answers only when the test does. */
async function connectToManualServer(context: TestContext) {
  const server = createServer().listen(0, '127.0.0.1');
  await once(server, 'listening');
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { server, client: new Arcstore({ urls: [url], token: 'token', maxConnections: 1 }) };
}

test('an abort closes the connection, and leaves only a sent write unknown', async (context) => {
  const { server, client } = await connectToManualServer(context);
  const controller = new AbortController();
  const { signal } = controller;
  const calls = Promise.allSettled([client.put('a/sent', 1, { signal }), client.put('a/queued', 1, { signal })]);
  const [request] = (await once(server, 'request')) as [IncomingMessage];
  const closing = new Promise((resolve) => request.socket.once('close', resolve));
  controller.abort();

  const [sent, queued] = (await calls).map((call) => call.status === 'rejected' && call.reason);
  assert.ok(sent instanceof OutcomeUnknownError);
  assert.equal(sent.cause, signal.reason);
  assert.equal(queued, signal.reason);
  await closing;

  const read = client.get('a/next');
  const [next, response] = await once(server, 'request');
  assert.equal(next.url, '/v1/read');
  response.end('{"subrings":[{"documents":[]}]}');
  assert.equal(await read, undefined);
});

test('an aborted signal sends nothing', async () => {
  await assert.rejects(db.put('a/aborted', 1, { signal: AbortSignal.abort() }), { name: 'AbortError' });
  assert.equal(await db.get('a/aborted'), undefined);
});

test('close ends the calls in progress and refuses later ones', async (context) => {
  const { server, client } = await connectToManualServer(context);
  const write = assert.rejects(client.put('a/b', 1, { timeoutMs: 300_000 }), OutcomeUnknownError);
  await once(server, 'request');
  await client.close();
  await write;
  await assert.rejects(client.put('a/b', 1), /UNAVAILABLE: the client is closed/);
});

test('a misspelt option writes nothing', async () => {
  const options: object = { if_version: '1' };
  await assert.rejects(db.put('a/misspelt', 1, options), /'if_version' is unknown/);
  await assert.rejects(db.create('a/misspelt', 1, options), /'if_version' is unknown/);
  await assert.rejects(db.batch().put('a/misspelt', 1).commit(options), /'if_version' is unknown/);
  await assert.rejects(db.put('a/misspelt', undefined), { code: 'INVALID_REQUEST' });
  assert.equal(await db.get('a/misspelt'), undefined);
});

test('a batch has each document as it was when added', async () => {
  const document = { count: 1 };
  const batch = db.batch().put('a/copied', document);
  document.count = 2;
  await batch.commit();
  assert.deepEqual((await db.get('a/copied'))?.document, { count: 1 });
});

test('update awaits its function, repeats it after a conflict, and can write nothing', async () => {
  await db.put('a/counter', 1);
  const updated = await db.update<number>('a/counter', async (count = 0) => {
    if (count === 1) {
      await db.put('a/counter', 10);
    }
    return count + 1;
  });
  assert.equal(updated?.document, 11);
  assert.deepEqual(await db.update('a/counter', () => undefined), updated);
});

test('reset empties the store', async () => {
  await db.put('a/reset', 1);
  await store.reset();
  assert.equal(await db.get('a/reset'), undefined);
});

test('a missing launcher is reported', async () => {
  await assert.rejects(startTestStore({ command: '/absent' }), /ENOENT.*ARCSTORE_COMMAND/);
});

test('a store that is never stopped ends with its process', { timeout: 120_000 }, async () => {
  const script = `import('${new URL('../src/index.js', import.meta.url)}')
    .then((arcstore) => arcstore.startTestStore()).then(({ url }) => console.log(url))`;
  const url = execFileSync(process.execPath, ['--eval', script], { encoding: 'utf8', timeout: 60_000 }).trim();
  assert.match(url, /^http:/);
  while (await fetch(`${url}/health`).then(Boolean, () => false)) {
    await setTimeout(10);
  }
});
