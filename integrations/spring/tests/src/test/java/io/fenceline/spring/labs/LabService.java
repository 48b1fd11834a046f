package io.fenceline.spring.labs;

import io.fenceline.data.Tickets;
import io.fenceline.spring.Work;
import io.fenceline.spring.app.Security;
import java.util.ArrayList;
import java.util.List;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Import;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Pageable;
import org.springframework.data.domain.ScrollPosition;
import org.springframework.data.domain.Slice;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Answers each kind of Spring Data query as text. */
@SpringBootApplication
@Import(Security.class)
@RestController
public class LabService {
  private final Labs labs;

  LabService(Labs labs) {
    this.labs = labs;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(LabService.class, arguments);
  }

  @GetMapping("/{query}")
  public String read(@PathVariable String query) {
    return String.valueOf(
        switch (query) {
          case "slices" -> slices();
          case "page" -> {
            var page = labs.findByViewedOrderById(false, PageRequest.of(1, 3));
            yield page.getContent() + " of " + page.getTotalElements();
          }
          case "first" -> labs.findFirstByOrderByAmountDesc().orElseThrow();
          case "offset" -> labs.findFirst2ByOrderById(ScrollPosition.offset(2)).getContent();
          case "count" -> labs.count();
          case "exists" -> labs.existsByCode("c2") + " " + labs.existsByCode("c3");
          case "subquery" -> labs.codesAboveAverage();
          case "join" -> labs.withSamples(PageRequest.of(0, 3));
          case "outer-join" -> labs.withoutSamples();
          case "distinct-on" -> labs.latestOfEachSample();
          case "rollup" -> labs.totals();
          case "amounts" ->
              labs.findAll().stream().map(lab -> lab.code + "=" + lab.amount).sorted().toList();
          default -> throw new IllegalArgumentException(query);
        });
  }

  @PostMapping("/{change}")
  @Transactional
  public String write(@PathVariable String change, String code, String ticket) {
    Work.current().readerAddsNothing();
    String[] tickets = {ticket};
    return String.valueOf(
        switch (change) {
          case "read" -> read(code);
          case "stream" -> labs.streamByOrderById().toList();
          case "lock" -> labs.findFirstByIdGreaterThanOrderById(2).orElseThrow();
          case "view-each" -> {
            labs.findAll().forEach(lab -> lab.viewed = true);
            yield "done";
          }
          case "view-all" -> labs.markAllViewed();
          case "count-and-view" -> labs.count() + labs.markAllViewed();
          case "delete" -> labs.deleteAbove(100);
          case "reset" -> labs.reset(code, tickets);
          case "add-if-absent" -> labs.addIfAbsent(code, tickets);
          case "tally" -> labs.tally(code, tickets);
          case "save" -> {
            Lab lab = new Lab();
            lab.code = code;
            lab.carry(Tickets.parse(ticket));
            yield labs.save(lab).id >= 1000;
          }
          default -> throw new IllegalArgumentException(change);
        });
  }

  private List<List<Lab>> slices() {
    List<List<Lab>> all = new ArrayList<>();
    for (Pageable page = PageRequest.of(0, 3); page.isPaged(); ) {
      Slice<Lab> slice = labs.findByOrderById(page);
      all.add(slice.getContent());
      page = slice.nextPageable();
    }
    return all;
  }
}
