// The inventory. Its requests queue without bound for six PostgreSQL connections.
import pg from 'pg';
import {serveRoutes} from './http.js';

// pg_sleep stands for a query that reads the disk, and gives a capacity of about 530 queries/s.
const SELECT_EVENT = 'SELECT id, free_seats FROM events, pg_sleep(0.01) WHERE id = $1';
const INSERT_HOLD = `INSERT INTO holds SELECT $1, id FROM events, pg_sleep(0.01) WHERE id = $2 ON CONFLICT DO NOTHING`;
const PAY_HOLD = 'UPDATE holds SET order_id = $1 FROM pg_sleep(0.01) WHERE id = $2';

const pool = new pg.Pool({max: 6});

serveRoutes(process.env.INVENTORY_PORT, {
  async 'GET /events'(request, eventId) {
    const {rows} = await pool.query({name: 'select-event', text: SELECT_EVENT, values: [eventId]});
    return rows.length === 1 ? [200, rows[0]] : [404, {error: 'no such event'}];
  },

  async 'PUT /holds'(request, holdId, eventId) {
    await pool.query({name: 'insert-hold', text: INSERT_HOLD, values: [holdId, eventId]});
    return [200, {holdId}];
  },

  async 'PUT /orders'(request, orderId, holdId) {
    const {rowCount} = await pool.query({name: 'pay-hold', text: PAY_HOLD, values: [orderId, holdId]});
    return rowCount === 1 ? [200, {orderId}] : [404, {error: 'no such hold'}];
  },
});
