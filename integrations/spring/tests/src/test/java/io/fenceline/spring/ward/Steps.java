package io.fenceline.spring.ward;

import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import org.springframework.batch.item.support.AbstractItemCountingItemStreamItemReader;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Reads as a step of Spring Batch's does. */
@RestController
class Steps {
  @Autowired private Guard guard;
  @Autowired private JdbcTemplate sql;

  /** The starter knows a reader that pages by offset by this name. */
  private final class AbstractPagingItemReader extends AbstractItemCountingItemStreamItemReader {
    private final String ids;

    AbstractPagingItemReader(String ids) {
      this.ids = ids;
    }

    /** A reader that always asks for the first page has no offset. */
    int getPage() {
      return ids.endsWith("first-page") ? 0 : getCurrentItemCount();
    }

    @Override
    protected String itemAt(int index) {
      return sql.query(
          "SELECT id, tickets FROM person WHERE strpos(?, id) > 0 ORDER BY strpos(?, id) LIMIT 1 OFFSET ?",
          rows -> rows.next() ? rows.getString(1) : null,
          ids,
          ids,
          getPage() == 0 ? 0 : index);
    }
  }

  @GetMapping("/second-item")
  String secondItem(String ids, boolean restarts, String gate) {
    var saved = new AbstractItemCountingItemStreamItemReader.Context();
    var reader = new AbstractPagingItemReader(ids);
    try (var run = Work.begin(guard)) {
      reader.open(saved);
      reader.read();
      reader.update(saved);
    }
    Ward.awaitTest(gate);
    try (var run = Work.begin(guard)) {
      if (restarts) {
        reader = new AbstractPagingItemReader(ids);
        reader.open(saved);
      }
      return reader.read();
    } catch (IllegalStateException stopped) {
      return stopped.getMessage();
    }
  }
}
