/** Replays the orders of the UCI Online Retail data set, from the gzipped import file that SHOP_DATA_FILE names. */
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { gunzipSync } from 'node:zlib';
import type { Item, Product } from '../src/shop.js';
import { startShop } from '../src/start.js';
import { ShopApi, waitUntil } from './api.js';

const DATA_FILE = process.env.SHOP_DATA_FILE;
const MAX_SHOPPERS = Number(process.env.SHOP_MAX_SHOPPERS ?? Number.POSITIVE_INFINITY);
const WORKER_COUNT = 8;

interface InvoiceItem {
  sku: string;
  description: string;
  quantity: number;
  unit_price: number;
}

/** Each product has exactly the stock that the orders take. The first character of its SKU names its seller. */
function loadData(file: string) {
  const shoppers = new Map<string, Map<string, Item[]>>();
  const products = new Map<string, Product>();
  for (const line of gunzipSync(readFileSync(file)).toString().trim().split('\n')) {
    const { coordinate, document } = JSON.parse(line);
    const [, shopperId, collection, orderId] = coordinate.split('/');
    if (collection !== 'orders' || (shoppers.size >= MAX_SHOPPERS && !shoppers.has(shopperId))) continue;
    const items = document.items.map(({ sku, description, quantity, unit_price: price }: InvoiceItem): Item => {
      const product = products.get(sku) ?? { title: description || sku, price: Math.round(100 * price), stock: 0 };
      products.set(sku, { ...product, stock: product.stock + quantity });
      return { sellerId: sku.charAt(0), sku, quantity };
    });
    shoppers.set(shopperId, (shoppers.get(shopperId) ?? new Map()).set(orderId, items));
  }
  return { shoppers, products };
}

async function runWorkers<T>(tasks: IterableIterator<T>, runTask: (task: T) => Promise<unknown>): Promise<void> {
  const runWorker = async () => {
    for (const task of tasks) await runTask(task);
  };
  await Promise.all(Array.from({ length: WORKER_COUNT }, runWorker));
}

test('the real orders take all stock, and reach their shoppers and sellers', { skip: !DATA_FILE }, async (context) => {
  const { shoppers, products } = loadData(DATA_FILE as string);
  const shop = await startShop(0);
  context.after(shop.stop);
  const api = new ShopApi(shop.url);
  await runWorkers(products.entries(), ([sku, product]) =>
    api.fetchJson('PUT', `/sellers/${sku.charAt(0)}/products/${encodeURIComponent(sku)}`, product),
  );

  const orderCounts = new Map<string, number>();
  await runWorkers(shoppers.entries(), async ([shopperId, orders]) => {
    await api.fetchJson('PUT', `/users/${shopperId}`, { email: `${shopperId}@example.com`, country: 'GB' });
    for (const [orderId, items] of orders) {
      await api.fetchJson('PUT', `/users/${shopperId}/cart`, items);
      await api.fetchJson('PUT', `/users/${shopperId}/orders/${orderId}`);
      for (const sellerId of new Set(items.map((item) => item.sellerId))) {
        orderCounts.set(sellerId, (orderCounts.get(sellerId) ?? 0) + 1);
      }
    }
    const page = await api.fetchJson('GET', `/users/${shopperId}`);
    assert.deepEqual(
      page.orders.map((order: { id: string }) => order.id),
      [...orders.keys()].sort().reverse().slice(0, 10),
    );
  });

  for (const [sellerId, count] of orderCounts) {
    assert.equal((await api.fetchJson('GET', `/sellers/${sellerId}/open-orders`)).count, count);
  }
  for (const { title } of [...products.values()].slice(0, 100)) {
    await waitUntil(async () => {
      const found: Product[] = await api.fetchJson('GET', `/search?text=${encodeURIComponent(title)}`);
      return found.length > 0 && found.every((product) => product.stock === 0);
    });
  }
  context.diagnostic(`${shoppers.size} shoppers, ${products.size} products`);
});
