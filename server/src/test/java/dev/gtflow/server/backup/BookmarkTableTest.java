package dev.gtflow.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BookmarkTableTest {
  private static final String BOOKMARK = "x".repeat(10_000);
  private static final List<String> IDS =
      IntStream.range(0, 1_000).mapToObj(Integer::toString).toList();

  @Test
  void snapshotHasTheBookmarksOfAWideTopic() {
    BookmarkTable table = createTable(new MemoryBudget(256 << 20));
    IDS.forEach(id -> table.setBookmark(id, BOOKMARK));
    table.writeSection();
    BookmarkTable restored = createTable(new MemoryBudget(256 << 20));

    table.beginSnapshot();
    while (!table.isSnapshotComplete()) {
      WireWriter section = new WireWriter();
      table.writeSection().parts().forEach(section::writeRaw);
      restored.restoreSection(section.toBytes());
    }

    assertThat(IDS).allMatch(id -> restored.findBookmark(id).filter(BOOKMARK::equals).isPresent());
  }

  @Test
  void keepsOnlyTheLatestBookmarksOnASmallHeap() {
    MemoryBudget memory = new MemoryBudget(1 << 20);
    BookmarkTable table = createTable(memory);

    IDS.forEach(id -> table.setBookmark(id, BOOKMARK));

    assertThat(table.findBookmark("700")).contains(BOOKMARK);
    assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(4 << 20);
    table.close();
    assertThat(memory.getUsedBytes()).isZero();
  }

  private static BookmarkTable createTable(MemoryBudget memory) {
    return new BookmarkTable(() -> FormatLevel.CURRENT, memory.createShare());
  }
}
