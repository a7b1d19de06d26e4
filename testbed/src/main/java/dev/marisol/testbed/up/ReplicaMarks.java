package dev.marisol.testbed.up;

import dev.marisol.node.process.ReplicaMarkFile;
import dev.marisol.node.process.ReplicaMarkFile.ShardMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The directory of the {@link ReplicaMarkFile}s of one host. It ignores files of other names. */
record ReplicaMarks(Path directory) {
  static final String DIRECTORY_NAME = "high-water-marks";

  private static final Pattern FILE_NAME = Pattern.compile("store-[0-9]+-[0-9]\\.[0-9]+");

  static ReplicaMarks forOutputDirectory(Path outputDirectory) {
    return new ReplicaMarks(outputDirectory.resolve(DIRECTORY_NAME));
  }

  /** Two generations of a replica can run on one host, so each has a file. */
  Path getPath(String replicaName, int generation) {
    return directory.resolve(replicaName + "." + generation);
  }

  List<ShardMark> readMarks() throws IOException {
    List<ShardMark> marks = new ArrayList<>();
    for (Path file : listFiles()) {
      ReplicaMarkFile.readMark(file).ifPresent(marks::add);
    }
    return marks;
  }

  /** Deletes each file, unless it has a valid mark of a shard that {@code isDeleted} rejects. */
  void deleteFiles(IntPredicate isDeleted) throws IOException {
    for (Path file : listFiles()) {
      if (ReplicaMarkFile.readMark(file).stream().allMatch(mark -> isDeleted.test(mark.shard()))) {
        Files.deleteIfExists(file);
      }
    }
  }

  private List<Path> listFiles() throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> FILE_NAME.matcher(path.getFileName().toString()).matches())
          .filter(Files::isRegularFile)
          .sorted()
          .toList();
    }
  }
}
