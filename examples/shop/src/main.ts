import { startShop } from './start.js';

const shop = await startShop(Number(process.argv[2] ?? 8080));
console.log(`The shop serves ${shop.url}`);
process.once('SIGINT', shop.stop).once('SIGTERM', shop.stop);
