// A payment provider without a capacity limit. PUT /latency/MS sets its latency.
import {setTimeout as sleep} from 'node:timers/promises';
import {serveRoutes} from './http.js';

let latencyMs = 50;

serveRoutes(process.env.PAYMENT_PORT, {
  async 'POST /charges'() {
    await sleep(latencyMs);
    return [200, {paid: true}];
  },

  'PUT /latency'(request, text) {
    latencyMs = Number(text);
    return [200, {latencyMs}];
  },
});
