package io.fenceline.blackbox.spring;

import io.fenceline.spring.Work;
import java.util.List;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.PageRequest;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;

@RestController
class ResultController {
  record Listing(List<List<Integer>> rows, long total) {}

  private final Results results;

  ResultController(Results results) {
    this.results = results;
  }

  @PutMapping("/results/{ward}/{slot}/{version}")
  @Transactional
  public void put(
      @PathVariable String ward,
      @PathVariable int slot,
      @PathVariable int version,
      @RequestHeader("Reader-Ticket") String ticket) {
    results.upsert(ward, slot, version, ticket);
  }

  @PostMapping("/viewed/{ward}/{slot}")
  @Transactional
  public void view(@PathVariable String ward, @PathVariable int slot) {
    Work.current().readerAddsNothing();
    results.findById(ward + slot).ifPresent(result -> result.viewed = true);
  }

  @GetMapping("/results/{ward}/{page}/{size}")
  public Listing list(@PathVariable String ward, @PathVariable int page, @PathVariable int size) {
    Page<Result> found = results.findByWardOrderBySlot(ward, PageRequest.of(page, size));
    return new Listing(
        found.map(each -> List.of(each.slot, each.version)).toList(), found.getTotalElements());
  }
}
