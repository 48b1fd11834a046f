package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          select n1_0.id, n1_0.tickets from notes n1_0 where n1_0.id = ?  | 1 | 0
          SELECT n.* FROM Public.NOTES n FOR NO KEY UPDATE                | 1 | 0
          select 1. from "notes", only notes order by a, notes            | 2 | 0
          select a, notes from other o left join (notes n join b on true) | 1 | 0
          select 'from notes', $$ from notes $$, E'\\' from notes' from x | 0 | 0
          select a is distinct from notes /* from notes */ -- from notes  | 0 | 0
          select * from "Notes"                                           | 0 | 0
          select (select 1 from notes), f(a, notes) from notes            | 2 | 0
          insert into notes values (?) on conflict (id) do update set a=1 | 0 | 1
          update notes set a = 1, notes = 2 from notes o                  | 1 | 1
          delete from notes using notes o                                 | 1 | 1
          create view v as select * from notes                            | 0 | 0
          """)
  void findsEachUseOfATable(String sql, int sources, int targets) {
    SqlText text = new SqlText(sql);
    assertThat(text.sources).filteredOn(name -> name.table().equals("notes")).hasSize(sources);
    assertThat(text.targets).filteredOn(name -> name.table().equals("notes")).hasSize(targets);
  }

  @Test
  void findsACommitOnlyAtTheStartOfAStatement() {
    assertThat(List.of("COMMIT", "select 1;end", "/**/ prepare transaction 'x'"))
        .allMatch(sql -> new SqlText(sql).commits);
    assertThat(List.of("select case when a then 1 end", "select ';commit'", "select 1 -- ;commit"))
        .noneMatch(sql -> new SqlText(sql).commits);
  }

  @Test
  void readsLongLiterals() {
    String literals = "E'" + "\\'x".repeat(500_000) + "', $a$" + "x".repeat(1_000_000) + "$a$";
    assertThat(new SqlText("select " + literals + " from notes").sources).hasSize(1);
  }
}
