// Usage: slow-clients.js uploads|polls COUNT
// Keeps COUNT slow requests open at FRONT_PORT until SIGTERM, and then writes how many failed to SLOW_CLIENTS_FILE.
import {writeFileSync} from 'node:fs';
import http from 'node:http';
import {setTimeout as sleep} from 'node:timers/promises';

const CHUNK = Buffer.alloc(1024);
const CHUNK_COUNT = 20;
const CHUNK_INTERVAL_MS = 250;
const RAMP_MS = 2000;
const BACKOFF_MS = 1000;

const [kind, clientCount] = process.argv.slice(2);
let requestCount = 0;
let lostCount = 0;

async function writeSlowly(request) {
  for (let index = 0; index < CHUNK_COUNT && !request.destroyed; index++) {
    request.write(CHUNK);
    await sleep(CHUNK_INTERVAL_MS);
  }
  request.end();
}

/** Resolves to whether the request was answered. */
function sendRequest() {
  const options = kind === 'uploads'
    ? {method: 'POST', path: '/photos', headers: {'Content-Length': CHUNK.length * CHUNK_COUNT}}
    : {path: '/updates'};
  return new Promise((resolve) => {
    const request = http.request({host: '127.0.0.1', port: process.env.FRONT_PORT, agent: false, ...options}, (response) =>
      response.resume().on('close', () => resolve(response.statusCode === 200 && response.complete)));
    request.on('error', () => resolve(false));
    if (kind === 'uploads') writeSlowly(request);
    else request.end();
  });
}

async function runClient() {
  await sleep(Math.random() * RAMP_MS);
  while (true) {
    const isAnswered = await sendRequest();
    requestCount++;
    if (!isAnswered) {
      lostCount++;
      await sleep(BACKOFF_MS);
    }
  }
}

process.on('SIGTERM', () => {
  writeFileSync(process.env.SLOW_CLIENTS_FILE, `${kind}: lost ${lostCount} of ${requestCount}\n`);
  process.exit(0);
});
Array.from({length: Number(clientCount)}, runClient);
