"""A network with a round trip, for packet-cost. It relays between TUN devices, so it needs no netem.

Host N has the address 10.0.0.(N+1). A stalled host neither sends nor receives until its stall ends,
which is how a virtual machine with steal time looks to TCP. Its processes keep running.
"""

import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import time

MTU = 60_000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
LAST_DESTINATION_BYTE = 19


class StallSchedule:
    """Stalls one host for `share` of the time, in periods with an exponential distribution."""

    def __init__(self, share, mean_seconds, seed):
        self.random = random.Random(seed)
        self.mean_seconds = mean_seconds
        self.mean_gap_seconds = mean_seconds * (1 - share) / share if share else None
        self.start = self.end = time.monotonic() if share else float("inf")

    def find_running_time(self, earliest):
        """Returns the first time from `earliest` on that is in no stall. `earliest` must not fall."""
        while earliest >= self.end:
            self.start = self.end + self.random.expovariate(1 / self.mean_gap_seconds)
            self.end = self.start + self.random.expovariate(1 / self.mean_seconds)
        return self.end if earliest >= self.start else earliest


def open_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO))
    return descriptor


def relay_packets(devices, round_trip_seconds, stall_share, mean_stall_seconds):
    """Delivers each packet of `devices`, which are file descriptors by host, and never returns."""
    stalls = {
        device: StallSchedule(stall_share, mean_stall_seconds, seed)
        for seed, device in enumerate(devices)
    }
    queue = []
    sequence = itertools.count()
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        readable = select.select(devices, [], [], timeout)[0]
        now = time.monotonic()
        for device in readable:
            packet = os.read(device, MTU)
            host = packet[LAST_DESTINATION_BYTE] - 1
            if packet[0] >> 4 == 4 and 0 <= host < len(devices):
                arrival = stalls[device].find_running_time(now) + round_trip_seconds / 2
                heapq.heappush(queue, (arrival, next(sequence), devices[host], packet))
        while queue and queue[0][0] <= now:
            _, number, device, packet = heapq.heappop(queue)
            delivery = stalls[device].find_running_time(now)
            if delivery > now:
                heapq.heappush(queue, (delivery, number, device, packet))
            else:
                os.write(device, packet)
