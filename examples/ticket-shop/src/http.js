// The HTTP plumbing that the services share.
import http from 'node:http';

// The agent's timeout closes an idle connection before the server does.
const agent = new http.Agent({keepAlive: true, timeout: 30_000});

/** Serves `routes`, a map from "METHOD /first-segment" to a function that returns [status, body, headers]. */
export function serveRoutes(port, routes) {
  const server = http.createServer(async (request, response) => {
    const [, name, ...parameters] = request.url.split('/');
    const handler = routes[`${request.method} /${name}`] ?? (() => [404, {error: 'not found'}]);
    let status, body, headers;
    try {
      [status, body, headers] = await handler(request, ...parameters);
    } catch (error) {
      [status, body] = [500, {error: error.message}];
    }
    response.statusCode = status;
    for (const [header, value] of Object.entries(headers ?? {})) response.setHeader(header, value);
    response.setHeader('Content-Type', 'application/json').end(JSON.stringify(body));
  });
  server.keepAliveTimeout = 60_000;
  server.listen({host: '127.0.0.1', port, backlog: 4096});
}

/** Resolves to the JSON of a 200 response. Rejects after any other, or after `timeoutMs`. */
export function fetchJson(port, method, path, timeoutMs) {
  return new Promise((resolve, reject) => {
    const request = http.request({host: '127.0.0.1', port, method, path, agent}, (response) => {
      let text = '';
      response.on('data', (chunk) => (text += chunk)).on('error', reject);
      response.on('end', () =>
        response.statusCode === 200 ? resolve(JSON.parse(text)) : reject(new Error(`status ${response.statusCode}`)));
    });
    const timer = setTimeout(() => request.destroy(new Error(`no response in ${timeoutMs} ms`)), timeoutMs);
    request.on('error', reject).on('close', () => clearTimeout(timer)).end();
  });
}
