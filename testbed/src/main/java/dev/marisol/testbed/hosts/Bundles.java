package dev.marisol.testbed.hosts;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Encodes numbered byte arrays as one. Unlike an archive, a bundle can hold no file name. */
final class Bundles {
  private static final int MAX_PART_COUNT = 10_000;
  private static final int BUFFER_BYTES = 1 << 16;

  /** Another host waits for the bytes, and the default level takes several times as long. */
  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private Bundles() {}

  static byte[] joinParts(Map<Integer, byte[]> partsByIndex) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    for (var part : partsByIndex.entrySet()) {
      output.writeInt(part.getKey());
      output.writeInt(part.getValue().length);
      output.write(part.getValue());
    }
    return bytes.toByteArray();
  }

  static Map<Integer, byte[]> splitParts(byte[] bundle) throws IOException {
    Map<Integer, byte[]> partsByIndex = new TreeMap<>();
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bundle));
    while (input.available() > 0) {
      int index = checkRange("index", input.readInt(), MAX_PART_COUNT - 1);
      int length = checkRange("length", input.readInt(), input.available());
      partsByIndex.put(index, input.readNBytes(length));
    }
    return partsByIndex;
  }

  static byte[] compress(byte[] bytes) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new FastGzipOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }

  static byte[] decompress(byte[] compressed) throws IOException {
    try (InputStream input =
        new GZIPInputStream(new ByteArrayInputStream(compressed), BUFFER_BYTES)) {
      byte[] bytes = input.readNBytes(ShareExchange.MAX_SHARE_BYTES + 1);
      checkRange("uncompressed length", bytes.length, ShareExchange.MAX_SHARE_BYTES);
      return bytes;
    }
  }

  private static int checkRange(String name, int value, int maximum) throws IOException {
    if (value < 0 || value > maximum) {
      throw new IOException(
          "the %s in a host's record must be in [0, %d], got %d".formatted(name, maximum, value));
    }
    return value;
  }
}
