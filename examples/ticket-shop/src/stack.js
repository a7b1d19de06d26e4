// Runs the four services. SIGHUP restarts them, which empties their queues.
import {fork} from 'node:child_process';
import {randomUUID} from 'node:crypto';
import {once} from 'node:events';

const SERVICES = [['inventory.js'], ['payments.js'], ['api.js', process.env.API_PORT_1], ['api.js', process.env.API_PORT_2]];

// Both APIs inherit it, and sign their tokens with it.
process.env.TOKEN_KEY = randomUUID();

let children = [];

function startServices() {
  children = SERVICES.map(([file, ...args]) => fork(new URL(file, import.meta.url), args));
}

function stopServices() {
  return Promise.all(children.filter((child) => child.kill('SIGKILL')).map((child) => once(child, 'exit')));
}

process.on('SIGHUP', () => stopServices().then(startServices));
process.on('SIGTERM', stopServices);
startServices();
