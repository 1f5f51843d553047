package dev.gtflow.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.cluster.TaskId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CursorFileTest {
  @Test
  void readsAFileWithByteOrderMarkAndCrlf(@TempDir Path directory) throws IOException {
    Cursor cursor = new Cursor(1, "sink", Map.of(new TaskId(1, 0, 0), 5L));
    Path path = Files.writeString(directory.resolve("cursor"), "\uFEFF" + cursor.encode() + "\r\n");

    assertThat(new CursorFile(path).readCursor()).isEqualTo(cursor);
  }
}
