package io.fenceline.history;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Member;
import io.fenceline.receipt.Roster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A version of the registry, and the index of its leaf. */
record RegistryVersion(long version, long leaf, Roster roster) {
  /**
   * A stored step to one version: from the version before, or from nothing if it is whole.
   *
   * @param declared all declarations, if this step changes them
   * @param countedOnce with those, as in {@link Roster#countingOnce}
   */
  record Link(
      boolean whole,
      long leaf,
      List<Member> joined,
      List<Integer> left,
      @Nullable List<Declaration> declared,
      boolean countedOnce) {
    private static final int WHOLE = 1;
    private static final int DECLARES = 2;
    private static final int COUNTED_ONCE = 4;

    static Link unpack(Unpacker in) {
      int flags = in.integer();
      return new Link(
          (flags & WHOLE) != 0,
          in.number(),
          in.list(() ->
              new Member(
                  in.integer(),
                  in.text(),
                  in.text(),
                  in.text(),
                  in.text(),
                  in.integer(),
                  in.text())),
          in.list(in::integer),
          (flags & DECLARES) == 0
              ? null
              : in.list(() -> new Declaration(in.text(), in.text(), in.text(), in.integer())),
          (flags & COUNTED_ONCE) != 0);
    }

    Packer pack(Packer out) {
      out.number(
              (whole ? WHOLE : 0)
                  | (declared == null ? 0 : DECLARES)
                  | (countedOnce ? COUNTED_ONCE : 0))
          .number(leaf);
      out.list(
          joined,
          m ->
              out.number(m.number())
                  .text(m.name())
                  .text(m.kind())
                  .text(m.owner())
                  .text(m.host())
                  .number(m.table())
                  .text(m.enforcement()));
      out.list(left, number -> out.number(number));
      return declared == null
          ? out
          : out.list(
              declared, d -> out.text(d.name()).text(d.kind()).text(d.owner()).number(d.count()));
    }
  }

  /** Applies links in order. Numbers are never reused, so they can be applied all at once. */
  static RegistryVersion of(long version, Roster base, List<Link> links) {
    Roster roster =
        base.with(
            links.stream().flatMap(link -> link.joined().stream()).toList(),
            links.stream().flatMap(link -> link.left().stream()).toList());
    List<Declaration> declared = roster.declared();
    boolean once = roster.countsOnce();
    for (Link link : links) {
      declared = requireNonNullElse(link.declared(), declared);
      once = link.declared() == null ? once : link.countedOnce();
    }
    return new RegistryVersion(
        version, links.getLast().leaf(), roster.declaring(declared).countingOnce(once));
  }

  Link whole() {
    return new Link(
        true,
        leaf,
        roster.members(),
        List.of(),
        roster.declared().isEmpty() ? null : roster.declared(),
        roster.countsOnce());
  }
}
