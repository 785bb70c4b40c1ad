import { ArcstoreError, InvalidRequestError, NotFoundError } from 'arcstore';
import Fastify, { type FastifyError, type FastifyInstance } from 'fastify';
import type { SearchView } from './search.js';
import type { Item, Product, Profile, Shop } from './shop.js';

const TEXT = { type: 'string', minLength: 1, maxLength: 200 };
const COUNT = { type: 'integer', minimum: 0, maximum: 1e9 };

function describeObject(properties: Record<string, object>): object {
  return { type: 'object', required: Object.keys(properties), additionalProperties: false, properties };
}

/** The HTTP API of the shop. It authenticates nobody. */
export function createServer(shop: Shop, search: SearchView): FastifyInstance {
  const server = Fastify();
  server.setErrorHandler((error: FastifyError, _request, reply) => {
    const storeStatus = error instanceof InvalidRequestError ? 400 : error instanceof NotFoundError ? 404 : 503;
    const status = error instanceof ArcstoreError ? storeStatus : (error.statusCode ?? 500);
    return reply.status(status).send({ message: error.message });
  });

  server.put<{ Params: { id: string }; Body: Profile }>(
    '/users/:id',
    { schema: { body: describeObject({ email: { ...TEXT, format: 'email' }, country: TEXT }) } },
    ({ params, body }) => shop.signUp(params.id, body),
  );
  server.get<{ Params: { id: string } }>('/users/:id', ({ params }) => shop.readAccountPage(params.id));

  const item = describeObject({ sellerId: TEXT, sku: TEXT, quantity: { ...COUNT, minimum: 1 } });
  server.put<{ Params: { id: string }; Body: Item[] }>(
    '/users/:id/cart',
    { schema: { body: { type: 'array', minItems: 1, maxItems: 800, items: item } } },
    ({ params, body }) => shop.putCart(params.id, body),
  );
  server.put<{ Params: { id: string; orderId: string } }>('/users/:id/orders/:orderId', ({ params }) =>
    shop.checkOut(params.id, params.orderId),
  );

  server.put<{ Params: { id: string; sku: string }; Body: Product }>(
    '/sellers/:id/products/:sku',
    { schema: { body: describeObject({ title: TEXT, price: COUNT, stock: COUNT }) } },
    ({ params, body }) => shop.putProduct(params.id, params.sku, body),
  );
  server.get<{ Params: { id: string }; Querystring: { cursor?: string } }>(
    '/sellers/:id/open-orders',
    ({ params, query }) => shop.listOpenOrders(params.id, query.cursor),
  );
  server.post<{ Params: { id: string; orderId: string } }>('/sellers/:id/orders/:orderId/shipment', ({ params }) =>
    shop.shipOrder(params.id, params.orderId),
  );

  server.get<{ Querystring: { text: string } }>(
    '/search',
    { schema: { querystring: describeObject({ text: TEXT }) } },
    ({ query }) => search.findProducts(query.text),
  );
  return server;
}
