import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.fault.EmulatedTcp;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.fault.PacketConditions;
import dev.marisol.runtime.simulated.SimulatedWorld;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Prints the delays of small periodic writes under packet loss, through the kernel's TCP or
 * through {@link EmulatedTcp}. The script tcp-model runs it.
 *
 * <p>Arguments: {@code kernel} or {@code emulated}, the milliseconds between the writes of a
 * connection, and the share of packets that the model loses.
 */
public final class TcpModel {
  private static final int PORT = 22000;
  private static final int CONNECTION_COUNT = 20;
  private static final int MESSAGE_BYTES = 200;
  private static final long DURATION_NANOS = SECONDS.toNanos(8);
  private static final long DRAIN_NANOS = SECONDS.toNanos(2);

  private static final List<Long> delayNanos = Collections.synchronizedList(new ArrayList<>());

  public static void main(String[] arguments) throws IOException {
    long stepNanos = MILLISECONDS.toNanos(Long.parseLong(arguments[1])) / CONNECTION_COUNT;
    int writeCount = (int) (DURATION_NANOS / stepNanos);
    if (arguments[0].equals("kernel")) {
      writeToKernel(stepNanos, writeCount);
    } else {
      writeToModel(stepNanos, writeCount, PacketConditions.ofLoss(Double.parseDouble(arguments[2])));
    }
    List<Long> sorted = new ArrayList<>(delayNanos);
    sorted.addAll(Collections.nCopies(writeCount - sorted.size(), DRAIN_NANOS));
    Collections.sort(sorted);
    System.out.printf(
        "%-26s p50 %6.1f ms  p90 %6.1f  p99 %6.1f  over 100 ms %5.2f%%%n",
        String.join(" ", arguments),
        sorted.get(writeCount / 2) / 1e6,
        sorted.get(writeCount * 9 / 10) / 1e6,
        sorted.get(writeCount * 99 / 100) / 1e6,
        100.0 * sorted.stream().filter(nanos -> nanos > 1e8).count() / writeCount);
    Runtime.getRuntime().halt(0);
  }

  private static void writeToModel(long stepNanos, int writeCount, PacketConditions conditions) {
    SimulatedWorld world = new SimulatedWorld(1, 0);
    EventLoop loop = world.getLoop();
    NetworkFaults faults = new NetworkFaults(loop);
    faults.setConditions(LinkConditions.ofPackets(conditions));
    EmulatedTcp[] connections = new EmulatedTcp[CONNECTION_COUNT];
    for (int index = 0; index < writeCount; index++) {
      int slot = index % CONNECTION_COUNT;
      long sentNanos = loop.nanoTime();
      connections[slot] = faults.selectTcp(connections[slot]);
      connections[slot].write(MESSAGE_BYTES, () -> delayNanos.add(loop.nanoTime() - sentNanos));
      world.runFor(stepNanos);
    }
    world.runFor(DRAIN_NANOS);
  }

  private static void writeToKernel(long stepNanos, int writeCount) throws IOException {
    ServerSocket server = new ServerSocket(PORT, CONNECTION_COUNT, InetAddress.getLoopbackAddress());
    Socket[] connections = new Socket[CONNECTION_COUNT];
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      connections[index] = new Socket(server.getInetAddress(), PORT);
      connections[index].setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(server.accept().getInputStream());
      new Thread(() -> readMessages(input)).start();
    }
    long startNanos = System.nanoTime();
    for (int index = 0; index < writeCount; index++) {
      LockSupport.parkNanos(startNanos + index * stepNanos - System.nanoTime());
      byte[] message = ByteBuffer.allocate(MESSAGE_BYTES).putLong(System.nanoTime()).array();
      connections[index % CONNECTION_COUNT].getOutputStream().write(message);
    }
    LockSupport.parkNanos(DRAIN_NANOS);
  }

  private static void readMessages(DataInputStream input) {
    byte[] message = new byte[MESSAGE_BYTES];
    try {
      while (true) {
        input.readFully(message);
        delayNanos.add(System.nanoTime() - ByteBuffer.wrap(message).getLong());
      }
    } catch (IOException closed) {
      System.err.println(closed);
    }
  }
}
