import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { startShop } from '../src/start.js';
import { ShopApi, waitUntil } from './api.js';

const shop = await startShop(0);
const api = new ShopApi(shop.url);
after(shop.stop);

async function listStatuses(requests: Promise<Response>[]): Promise<number[]> {
  return (await Promise.all(requests)).map((response) => response.status).sort();
}

test('of concurrent sign-ups with one address, one succeeds', async () => {
  const signUps = ['ada@example.com', 'Ada@example.com', 'ADA@example.com'].map((email, index) =>
    api.sendRequest('PUT', `/users/ada-${index}`, { email, country: 'FI' }),
  );
  assert.deepEqual(await listStatuses(signUps), [200, 409, 409]);
});

test('concurrent checkouts sell only the stock, and the seller and the search see that', async () => {
  await api.fetchJson('PUT', '/sellers/7/products/lamp', { title: 'A brass lamp', price: 2500, stock: 3 });
  const ids = [1, 2, 3, 4, 5];
  for (const id of ids) {
    await api.fetchJson('PUT', `/users/${id}`, { email: `${id}@example.com`, country: 'FI' });
    await api.fetchJson('PUT', `/users/${id}/cart`, [{ sellerId: '7', sku: 'lamp', quantity: 1 }]);
  }
  const checkOutAll = () => listStatuses(ids.map((id) => api.sendRequest('PUT', `/users/${id}/orders/${100 + id}`)));
  assert.deepEqual(await checkOutAll(), [200, 200, 200, 409, 409]);
  assert.deepEqual(await checkOutAll(), [200, 200, 200, 409, 409]);

  const { count, orders } = await api.fetchJson('GET', '/sellers/7/open-orders');
  assert.equal(count, 3);
  const page = await api.fetchJson('GET', `/users/${orders[0].shopperId}`);
  assert.deepEqual([page.cart, page.orders[0].id], [[], orders[0].id]);

  const shipments = [1, 2].map(() => api.sendRequest('POST', `/sellers/7/orders/${orders[0].id}/shipment`));
  assert.deepEqual(await listStatuses(shipments), [200, 409]);
  assert.equal((await api.fetchJson('GET', '/sellers/7/open-orders')).count, 2);
  await waitUntil(async () => (await api.fetchJson('GET', '/search?text=LAMP+brass'))[0]?.stock === 0);
});

test('a cart expires', async (context) => {
  const otherShop = await startShop(0, 1);
  context.after(otherShop.stop);
  const otherApi = new ShopApi(otherShop.url);
  await otherApi.fetchJson('PUT', '/sellers/7/products/cup', { title: 'A cup', price: 400, stock: 1 });
  await otherApi.fetchJson('PUT', '/users/1', { email: 'ada@example.com', country: 'FI' });
  await otherApi.fetchJson('PUT', '/users/1/cart', [{ sellerId: '7', sku: 'cup', quantity: 1 }]);
  await waitUntil(async () => (await otherApi.fetchJson('GET', '/users/1')).cart.length === 0);
  assert.equal((await otherApi.sendRequest('PUT', '/users/1/orders/1')).status, 409);
});
