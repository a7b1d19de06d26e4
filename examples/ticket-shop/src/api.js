// The public API. It caches events in Redis, and tries each call to the inventory three times.
import {createHmac} from 'node:crypto';
import {setTimeout as sleep} from 'node:timers/promises';
import {createClient} from '@redis/client';
import {fetchJson, serveRoutes} from './http.js';

const ATTEMPT_COUNT = 3;
const ATTEMPT_TIMEOUT_MS = 600;
const PAYMENT_TIMEOUT_MS = 5000;
const CACHE_TTL_MS = 2000;
const MAX_POLL_MS = 8000;
const TOKEN_TTL_MS = 20_000;

const redis = createClient({socket: {path: process.env.REDIS_SOCKET, reconnectStrategy: 100}, disableOfflineQueue: true});
// While Redis is down, each read is a miss.
const ignoreError = () => null;
await redis.on('error', ignoreError).connect();

async function callInventory(method, path) {
  for (let attempt = 1; attempt <= ATTEMPT_COUNT; attempt++) {
    const body = await fetchJson(process.env.INVENTORY_PORT, method, path, ATTEMPT_TIMEOUT_MS).catch(ignoreError);
    if (body !== null) return [200, body];
  }
  return [504, {error: 'the inventory did not answer'}];
}

function createToken(expiryMs) {
  return `${expiryMs}.${createHmac('sha256', process.env.TOKEN_KEY).update(String(expiryMs)).digest('base64url')}`;
}

function hasValidToken(request) {
  const token = request.headers.authorization?.replace('Bearer ', '') ?? '';
  const expiryMs = parseInt(token, 10);
  return expiryMs > Date.now() && token === createToken(expiryMs);
}

serveRoutes(process.argv[2], {
  async 'GET /events'(request, eventId) {
    const cached = await redis.get(`event:${eventId}`).catch(ignoreError);
    if (cached !== null) return [200, JSON.parse(cached)];
    const [status, body] = await callInventory('GET', `/events/${eventId}`);
    if (status === 200) redis.pSetEx(`event:${eventId}`, CACHE_TTL_MS, JSON.stringify(body)).catch(ignoreError);
    return [status, body];
  },

  'GET /seats': (request, eventId) => callInventory('GET', `/events/${eventId}`),

  'POST /holds': (request, holdId, eventId) => callInventory('PUT', `/holds/${holdId}/${eventId}`),

  'POST /payments': async () => [200, await fetchJson(process.env.PAYMENT_PORT, 'POST', '/charges', PAYMENT_TIMEOUT_MS)],

  'POST /sessions': (request, userId) =>
    [200, {token: createToken(Date.now() + TOKEN_TTL_MS)}, {'Set-Cookie': `user=${userId}; Path=/; HttpOnly`}],

  async 'POST /orders'(request, orderId, holdId) {
    if (!hasValidToken(request)) return [401, {error: 'log in first'}];
    await fetchJson(process.env.PAYMENT_PORT, 'POST', '/charges', PAYMENT_TIMEOUT_MS);
    const [status, body] = await callInventory('PUT', `/orders/${orderId}/${holdId}`);
    return status === 200 ? [303, body, {Location: `/receipts/${holdId}`}] : [status, body];
  },

  'GET /receipts': (request, holdId) =>
    request.headers.cookie?.includes('user=') ? [200, {paidHoldId: holdId}] : [403, {error: 'no session cookie'}],

  async 'POST /photos'(request) {
    let byteCount = 0;
    for await (const chunk of request) byteCount += chunk.length;
    return [200, {byteCount}];
  },

  async 'GET /updates'() {
    await sleep(Math.random() * MAX_POLL_MS);
    return [200, {updates: []}];
  },
});
