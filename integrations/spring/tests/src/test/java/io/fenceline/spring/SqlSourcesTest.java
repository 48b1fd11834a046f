package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlSourcesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(select body from note)",
        "(select 1 FROM public.\"Note\" n)",
        "(table note)",
        "note(id)",
        "(select 1 from a, note)",
        "(select 1 from a join b on a.x = b.where, note)",
        "(select 1 from (select 1 where true) a, (note cross join b))",
        "(select 1 from a join b on exists (select from only note))",
        "(select 1 from /* where */ note)",
        "table_to_xml('note', true, true, '')"
      })
  void aTableOrAFunctionIsKept(String sql) {
    assertThat(SqlSources.of(sql)).contains("note");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(select r.note from region r)",
            "(select coalesce(a, note) from region where note = 'from note')",
        "(select 1 from a join b on concat(a.x, a.note) = b.note order by 1, note)", "upper(note)"
      })
  void aColumnOrAConstantIsNot(String sql) {
    assertThat(SqlSources.of(sql)).doesNotContain("note");
  }
}
