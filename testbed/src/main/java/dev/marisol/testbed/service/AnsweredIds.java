package dev.marisol.testbed.service;

import dev.marisol.testbed.load.ServiceMonitor;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Collects the ids of the answered critical requests from all event loops and hosts. */
final class AnsweredIds {
  private AnsweredIds() {}

  /**
   * Deletes the files of this host, and returns their ids in 8 bytes each. Every {@link
   * ServiceMonitor} must be closed.
   */
  static byte[] takeLocalIds(Path runDirectory) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    try (DirectoryStream<Path> parts =
        Files.newDirectoryStream(runDirectory, ServiceMonitor.ID_FILE_GLOB)) {
      for (Path part : parts) {
        try (Stream<String> lines = Files.lines(part)) {
          for (long id : lines.mapToLong(Long::parseLong).toArray()) {
            output.writeLong(id);
          }
        }
        Files.delete(part);
      }
    }
    return bytes.toByteArray();
  }

  /** Returns a new file that has each id of {@code shares} once, in ascending order. */
  static Path writeMergedFile(List<byte[]> shares, Path runDirectory) throws IOException {
    long[] ids =
        shares.stream()
            .map(share -> ByteBuffer.wrap(share).asLongBuffer())
            .flatMapToLong(share -> IntStream.range(0, share.limit()).mapToLong(share::get))
            .sorted()
            .distinct()
            .toArray();
    Path file = runDirectory.resolve(ServiceMonitor.MERGED_ID_FILE_NAME);
    try (Writer writer = Files.newBufferedWriter(file)) {
      for (long id : ids) {
        writer.write(id + "\n");
      }
    }
    return file;
  }
}
