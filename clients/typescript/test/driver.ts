/** The driver of this client for clients/conformance, whose driver.py describes the protocol. */
import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import {
  Arcstore,
  ArcstoreError,
  type Coordinate,
  OutcomeUnknownError,
  parseJson,
  type Subring,
  stringifyJson,
  UniqueViolationError,
} from '../src/index.js';

interface Command {
  call: string;
  coordinate: Coordinate;
  document: object;
  subrings: Subring[];
  operations: Command[];
  commands: Command[];
  element: unknown;
  field: string;
  amount: number;
  options?: Record<string, unknown>;
  settings: { urls: string[]; token: string; ca_file?: string; timeout?: number; max_connections?: number };
}

let db: Arcstore;

function toCamelCase(options: Record<string, unknown> = {}): Record<string, unknown> {
  return Object.fromEntries(
    Object.entries(options).map(([name, value]) =>
      name === 'timeout'
        ? ['timeoutMs', Number(value) * 1000]
        : [name.replace(/_(.?)/g, (_match, letter: string) => letter.toUpperCase()), value],
    ),
  );
}

async function runCommand(command: Command): Promise<unknown> {
  const { coordinate, document } = command;
  const options = toCamelCase(command.options);
  switch (command.call) {
    case 'connect': {
      const { urls, token, ca_file: caFile, ...rest } = command.settings;
      await db?.close();
      db = new Arcstore({ urls, token, ca: caFile && readFileSync(caFile), ...toCamelCase(rest) });
      return null;
    }
    case 'get':
      return db.get(coordinate, options);
    case 'read':
      return db.read(coordinate, command.subrings, options);
    case 'get_many':
      return (await db.getMany(coordinate as Coordinate[], options)).map((found) => found ?? null);
    case 'count':
      return db.count(coordinate, options);
    case 'scan_page':
      return db.scanPage(coordinate as string, options);
    case 'query_page':
      return db.queryPage(coordinate as string, options);
    case 'query_count':
      return db.queryCount(coordinate as string, options);
    case 'query':
    case 'list':
    case 'scan': {
      const documents = [];
      for await (const item of db[command.call](coordinate as string, options)) {
        documents.push(item);
      }
      return documents;
    }
    case 'read_feed':
      return db.feed(coordinate as string).read(options);
    case 'follow_feed': {
      const { count, ...changesOptions } = options;
      const events: unknown[] = [];
      const onCursor = (cursor: string) => events.push(cursor);
      let changeCount = 0;
      for await (const change of db.feed(coordinate as string).changes({ ...changesOptions, onCursor })) {
        events.push(change);
        if (++changeCount === count) {
          break;
        }
      }
      return events;
    }
    case 'put':
    case 'create':
    case 'patch':
      return db[command.call](coordinate, document, options);
    case 'delete':
      return db.delete(coordinate, options);
    case 'increment':
      return db.increment(coordinate, command.field, command.amount, options);
    case 'batch':
    case 'transaction': {
      const batch = db[command.call]();
      for (const operation of command.operations) {
        const condition = toCamelCase(operation.options);
        if (operation.call === 'delete' || operation.call === 'check' || operation.call === 'get') {
          batch[operation.call](operation.coordinate, condition);
        } else if (operation.call === 'increment') {
          batch.increment(operation.coordinate, operation.field, operation.amount, condition);
        } else {
          batch[operation.call as 'put'](operation.coordinate, operation.document, condition);
        }
      }
      return batch.commit(options);
    }
    case 'append':
      return db.update<unknown[]>(coordinate, (elements = []) => [...elements, command.element], options);
    case 'parallel':
      return Promise.all(command.commands.map(createReply));
    default:
      throw new Error(`the call ${command.call} is unknown`);
  }
}

async function createReply(command: Command): Promise<object> {
  try {
    return { result: (await runCommand(command)) ?? null };
  } catch (error) {
    if (!(error instanceof ArcstoreError)) {
      throw error;
    }
    const key = error instanceof OutcomeUnknownError ? error.idempotencyKey : undefined;
    return {
      code: error.code,
      message: error.message,
      class_name: error.name,
      idempotency_key: key,
      operation_index: error.operationIndex,
      index: error instanceof UniqueViolationError ? error.index : undefined,
    };
  }
}

for await (const line of createInterface(process.stdin)) {
  console.log(stringifyJson(await createReply(parseJson(line) as Command)));
}
