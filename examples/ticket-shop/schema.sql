CREATE TABLE events AS SELECT id, 500 AS free_seats FROM generate_series(1, 1000) AS id;
ALTER TABLE events ADD PRIMARY KEY (id);
CREATE TABLE holds (id bigint PRIMARY KEY, event_id integer NOT NULL, order_id bigint);
