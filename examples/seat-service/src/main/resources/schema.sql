CREATE TABLE IF NOT EXISTS trains (id int PRIMARY KEY, free_seats int CHECK (free_seats >= 0));
CREATE TABLE IF NOT EXISTS bookings (id bigint PRIMARY KEY, train int NOT NULL);
INSERT INTO trains SELECT id, 1000000 FROM generate_series(1, 420) id ON CONFLICT DO NOTHING;
