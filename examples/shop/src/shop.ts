import {
  type Arcstore,
  ConditionFailedError,
  splitCoordinate,
  UniqueViolationError,
  type VersionedDocument,
} from 'arcstore';

const CART_TTL_SECONDS = 24 * 3600;

export interface Profile {
  email: string;
  country: string;
}

/** `price` is in cents. */
export interface Product {
  title: string;
  price: number;
  stock: number;
}

export interface Item {
  sellerId: string;
  sku: string;
  quantity: number;
}

export type Line = Item & Pick<Product, 'title' | 'price'>;

export interface Order {
  shopperId: string;
  date: string;
  lines: Line[];
}

/** The share of one seller in an order. */
export type SellerOrder = Order & { status: 'open' | 'shipped' };

/** A refusal that the caller can act on. It has changed nothing. */
export class ShopError extends Error {
  readonly statusCode: number;

  constructor(statusCode: 404 | 409, message: string) {
    super(message);
    this.statusCode = statusCode;
  }
}

/** The business logic. A shopper's documents are under `users/ID`, and a seller's under `sellers/ID`. */
export class Shop {
  readonly #db: Arcstore;
  readonly #cartTtlSeconds: number;

  constructor(db: Arcstore, cartTtlSeconds = CART_TTL_SECONDS) {
    this.#db = db;
    this.#cartTtlSeconds = cartTtlSeconds;
  }

  /** The unique index `by_email` refuses a second profile with one address. */
  async signUp(shopperId: string, { email, country }: Profile): Promise<void> {
    try {
      await this.#db.create(['users', shopperId, 'profile'], { email: email.toLowerCase(), country });
    } catch (error) {
      if (error instanceof UniqueViolationError) throw new ShopError(409, `${email} already has an account`);
      if (error instanceof ConditionFailedError) throw new ShopError(409, `the id ${shopperId} is taken`);
      throw error;
    }
  }

  /** One request returns one snapshot of the profile, the cart and the last ten orders. */
  async readAccountPage(shopperId: string) {
    const { subrings } = await this.#db.read<[Profile, { lines: Line[] }, Order]>(
      ['users', shopperId],
      [
        { path: 'profile', depth: 0 },
        { path: 'cart', depth: 0 },
        { path: 'orders', limit: 10, order: 'desc' },
      ],
    );
    const [profile, cart, orders] = subrings;
    if (!profile.documents[0]) throw new ShopError(404, `shopper ${shopperId} has no account`);
    return {
      profile: profile.documents[0].document,
      cart: cart.documents[0]?.document.lines ?? [],
      orders: orders.documents.map(addId),
    };
  }

  async putProduct(sellerId: string, sku: string, product: Product): Promise<void> {
    await this.#db.put(['sellers', sellerId, 'products', sku], product);
  }

  /** One multi-get finds the prices of all items. The store deletes a cart that stays unchanged for its TTL. */
  async putCart(shopperId: string, items: Item[]): Promise<void> {
    const products = await this.#db.getMany<Product>(items.map(getProductCoordinate));
    const lines = items.map((item, index): Line => {
      const product = products[index]?.document;
      if (!product) throw new ShopError(404, `seller ${item.sellerId} has no product ${item.sku}`);
      return { ...item, title: product.title, price: product.price };
    });
    await this.#db.put(['users', shopperId, 'cart'], { lines }, { ttlSeconds: this.#cartTtlSeconds });
  }

  /** One transaction takes the stock and turns the cart into orders. Repeating it with its `orderId` has no effect. */
  async checkOut(shopperId: string, orderId: string): Promise<void> {
    const cart = await this.#db.get<{ lines: Line[] }>(['users', shopperId, 'cart']);
    const orderCoordinate = ['users', shopperId, 'orders', orderId];
    let refusal = 'the cart is empty';
    if (cart) {
      const { lines } = cart.document;
      const order: Order = { shopperId, date: new Date().toISOString(), lines };
      const transaction = this.#db.transaction();
      for (const line of lines) {
        transaction.increment(getProductCoordinate(line), '/stock', -line.quantity, {
          min: 0,
          if: [{ field: '/price', op: 'eq', value: line.price }],
        });
      }
      for (const sellerId of new Set(lines.map((line) => line.sellerId))) {
        const share: SellerOrder = {
          ...order,
          lines: lines.filter((line) => line.sellerId === sellerId),
          status: 'open',
        };
        transaction.create(['sellers', sellerId, 'orders', orderId], share);
      }
      transaction
        .check(['users', shopperId, 'profile'], { ifExists: true })
        .delete(['users', shopperId, 'cart'], { ifVersion: cart.version })
        .create(orderCoordinate, order);
      try {
        await transaction.commit();
        return;
      } catch (error) {
        if (!(error instanceof ConditionFailedError)) throw error;
        const line = lines[error.operationIndex ?? lines.length];
        refusal = line
          ? `${line.sku} is sold out, or has a new price`
          : 'the cart has changed, the shopper has no account, or the id of the order is taken';
      }
    }
    if (!(await this.#db.get(orderCoordinate))) throw new ShopError(409, refusal);
  }

  /** The index `by_status` has the open orders by date, so neither call reads a shipped one. */
  async listOpenOrders(sellerId: string, cursor: string | undefined) {
    const selection = { root: ['sellers', sellerId], equals: ['open'] };
    const [count, page] = await Promise.all([
      this.#db.queryCount('by_status', selection),
      this.#db.queryPage<SellerOrder>('by_status', { ...selection, pageSize: 20, cursor }),
    ]);
    return { count, orders: page.documents.map(addId), cursor: page.cursor };
  }

  async shipOrder(sellerId: string, orderId: string): Promise<void> {
    try {
      await this.#db.patch(
        ['sellers', sellerId, 'orders', orderId],
        { status: 'shipped' },
        { if: [{ field: '/status', op: 'eq', value: 'open' }] },
      );
    } catch (error) {
      throw error instanceof ConditionFailedError ? new ShopError(409, `order ${orderId} is not open`) : error;
    }
  }
}

function getProductCoordinate({ sellerId, sku }: Item): string[] {
  return ['sellers', sellerId, 'products', sku];
}

function addId<T>({ coordinate, document }: VersionedDocument<T>): T & { id: string | undefined } {
  return { id: splitCoordinate(coordinate).at(-1), ...document };
}
