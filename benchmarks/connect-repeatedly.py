"""Sends one GET on each new connection, 64 at a time, for gateway-cost. Usage: URL SECONDS"""

import socket
import sys
import time
from urllib.parse import urlsplit

url = urlsplit(sys.argv[1])
request = f"GET {url.path} HTTP/1.1\r\nhost: a\r\nrequest-timeout-ms: 1000\r\n\r\n".encode()
end_time = time.monotonic() + float(sys.argv[2])
response_count = 0
while time.monotonic() < end_time:
    connections = []
    for index in range(64):
        connection = socket.socket()
        connection.connect((url.hostname, url.port))
        connection.send(request)
        connections.append(connection)
    for connection in connections:
        response_count += connection.recv(4096).startswith(b"HTTP/1.1")
        connection.close()
print(f"status codes: {response_count}")
